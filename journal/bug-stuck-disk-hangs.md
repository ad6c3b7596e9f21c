# A request can hang without limit on a stuck read of an app's files, or behind slow disks.

Status: open. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 33.

**How it showed.** Requests waited 45 s behind slow commits. An attempt at a script needed the device mapper, which the kernel lacked.

**Cause,** from reading. A request that has reached the app has no deadline, and nothing bounds the queue behind slow commits.

**Test.** `load/stuck_read_hangs.py` in `test/known`, expected to fail. A listener that never answers stands in for the disk. No script has the slow disks.
