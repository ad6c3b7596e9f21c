# One app's lock on a shared read-only file blocks another app's.

Status: open. Rank B14.

Noted by the developers, and reproduced at `5369cf9` by the tester of the guards between tenants; all are models. It is known bug 22.

**How it showed.** A second app with the same files could not take its own `flock`.

**Cause,** from reading. Both sandboxes see the same inode, and locks belong to the inode.

**Test.** `tenants/known22_shared_file_locks.py` in `test/known`, expected to fail.
