# Pipes, sockets and files outside `/data` can get new device or inode numbers at a wake.

Status: partly fixed. Rank B.

**Found by** a tester, a model. The manual had it as a limit.

**How it shows.** A program that polls a file in `/tmp` or `/etc` sees a change at each wake, and one in `/app` or `/usr` after a move.

**Cause.** Linux chooses the device number of each new tmpfs and overlay, and the inode number of each pipe, socket and memfd. Each machine's disk has its own.

**Attempts.** [Overlays stay mounted](../../design/lasting-device-numbers.md), [temporary files keep their inode numbers](../fixed/tmp-library-swapped.md), and [the loader is told the new ones](../fixed/loader-has-old-numbers.md).
Only a block device's number can be chosen, so `/tmp` would have to be served as `/data` is, and each write would be a call to the node. That was not built.

**Test.** `TestStateThatAWakeStillChanges`, which is expected to fail.
