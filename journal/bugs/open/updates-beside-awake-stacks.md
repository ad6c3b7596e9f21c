# After a file that an awake stack holds is updated, its new commands miss its locks on read-only files. With under 140 MiB free, or during an update, PostgreSQL can load modules of another build.

Status: partly fixed. Rank B.

**Found by** the developers, who are models, by reading.

**Causes.** A held file stays old in [the stack's overlays](../../design/own-overlays.md), so later sandboxes get new ones, with inodes and locks of their own. Locks in `/data` are not affected.
PostgreSQL runs on [a kept copy of its modules](../fixed/postgres-mixed-modules.md), which a short disk does not get, and which is not made in one step.

**Done.** The modules needed 1.5 GB free, like the largest copy. They now leave only 128 MiB, which costs a short disk about 10 MB for each build.

**Ways.** Mount only the changed files in later sandboxes, as is done for the app. Hold the modules in memory where the disk has no room. Neither was attempted.

**Tests.** `TestALockHoldsWithinAStackAcrossAnUpdate` and the end of `TestLibrariesAreKeptOnAShortDisk` are expected to fail. The second shows only the missing copy, and the moment of an update has no test.
