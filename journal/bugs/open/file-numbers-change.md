# Pipes, sockets and files outside `/data` can get new device or inode numbers at a wake.

Status: open. Rank B.

**Found by** a tester, a model. The manual had it as a limit.

**How it shows.** A program that polls a file in `/tmp` or `/etc` sees a change at each wake, and one in `/app` or `/usr` after a move.

**Cause.** Linux chooses the device number of each new tmpfs and overlay, and the inode number of each pipe, socket and memfd. Each machine's disk has its own.

**Attempts.** [Overlays stay mounted](../../design/lasting-device-numbers.md), [temporary files keep their inode numbers](../fixed/tmp-library-swapped.md), and [the loader is told the new ones](../fixed/loader-has-old-numbers.md).
Only a block device's number can be chosen, so `/tmp` would have to be served as `/data` is, and each write would be a call to the node. That was not built.

We then tried to win the old numbers back, in a program of its own:

| Way | Result |
|---|---|
| Make pipes until the old number comes | None of 100,000 had it: the counter only rises. At 9.5 µs each, its 32 bits come round in 11 hours |
| A FIFO in a new tmpfs in place of the pipe | The inode number was the old one. The device number was not, once another mount had come between |
| Keep the emptied tmpfs mounted through the sleep | The device number stayed, but the file's inode number went from 2 to 3. That loses what is kept today |
| Hold the device number with a placeholder, and free it just before the mount | Right 187 times of 200 on a busy machine, and 179 beside three more processes that mounted. A lost number is lost for good, and another node may never have it free |

**Why no fix is possible.** Linux has no call that sets them. A clean stop is no way out, since every runtime has pipes.

**Tests.** `test_ends_of_a_pipe_share_their_number` among the descriptors' scenarios. `TestStateThatAWakeStillChanges` is expected to fail.
