# One app's lock on a shared read-only file blocks another app's.

Status: fixed. Rank B14.

Noted by the developers, and reproduced at `5369cf9` by the tester of the guards between tenants; all are models. It is known bug 22.

**How it showed.** A second app with the same files could not take its own `flock`.

**Cause.** Both sandboxes see the same inode, and locks belong to the inode.

Only `flock` contends, as a write lock of `fcntl` needs a writable file.

**A fix that we built and dropped.** An overlay gives files inodes of their own. With one over `/app` the script passed. It did more harm than the bug:

| Harm | Seen |
|---|---|
| [Mended files](../fixed/damaged-release.md) do not reach a running app | Through an overlay, a file that had been replaced kept its old content, and one that had been put back stayed missing |
| Each wake has a new device number, by which the node remembers digests, so it reads every mapped file again | With 100 MiB mapped, wakes took about 50 ms against 20 |
| With its layers on two file systems, files and folders have different device numbers | Seen with `stat`. A save finds inotify watches by device, so by reading it would refuse one on a file |

The last two could be worked round, and the overlay would have to be shared by a stack's sandboxes, or its workers and commands would stop excluding each other. The first is the nature of an overlay.
For the same reason one over `/usr` would hide package updates, so that part of the bug would stay.

**Considered.** The node could answer `flock` itself, with read locks on a byte for each stack. But a filter cannot tell which file a call means, so it would hold every `flock`, also those in `/data`, and a signal
[can fail a held call](../fixed/held-calls-interrupted.md). A copy of the files for each app would end the sharing of disk and page cache, and would not cover `/usr` either.

**Fix.** The overlay was right after all, since a remount shows what has changed beneath it. [The design](../../design/own-overlays.md) answers each harm.

**Test.** `TestLocksOnReadOnlyFilesHoldWithinAStackOnly`.
