# One app's lock on a shared read-only file blocks another app's.

Status: open. Rank B14.

Noted by the developers, and reproduced at `5369cf9` by the tester of the guards between tenants; all are models. It is known bug 22.

**How it showed.** A second app with the same files could not take its own `flock`.

**Cause,** from reading. Both sandboxes see the same inode, and locks belong to the inode.

**Considered, not built.** Only `flock` contends, as a write lock of `fcntl` needs a writable file. An overlay gives files inodes of their own. One for each sandbox would stop an app's workers and
commands from excluding each other, which is worse. One for each stack is a mount at each wake, with a new device number, by which the node remembers the digests of mapped files. Over `/usr` it would also
hide package updates. Answering `flock` in the node cannot tell when the last copy of a descriptor closes.

**Test.** `tenants/known22_shared_file_locks.py` in `test/known`, expected to fail.
