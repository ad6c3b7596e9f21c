# After a file that an awake stack held was updated, its new commands missed its locks on read-only files. With under 140 MiB free, PostgreSQL could load modules of another build.

Status: fixed. Rank B.

**Found by** the developers, who are models, by reading.

**Causes.** A held file stays old in [the stack's overlays](../../design/own-overlays.md), so later sandboxes get new ones, with inodes and locks of their own. Locks in `/data` are not affected.
PostgreSQL runs on [a kept copy of its modules](postgres-mixed-modules.md), which a short disk does not get, and which is not made in one step.

**Done.** The modules needed 1.5 GB free, like the largest copy. They now leave only 128 MiB, which costs a short disk about 10 MB for each build.

**Fix.** A new command joins its app's view, and gets the updated files mounted one by one. A database that has no copy holds the installed modules open, which keeps them old in its overlay. That takes a descriptor of the node's for each, and no memory or disk, as a copy in memory would.

**Limits.** A PostgreSQL that boots while its package is half unpacked sees that mixture, as on any machine. A stack that has seen 32 updates without a sleep gives new commands a view of their own.

**Tests.** `TestALockHoldsWithinAStackAcrossAnUpdate` and `TestADatabaseWithNoCopyOfItsModulesKeepsThemThroughAnUpdate`.
