# A restore from the archive, or a fork, failed if it began on a replica that lacked the database's PostgreSQL, though others had it.

Status: fixed. Rank C.

**Found by** a tester, a model. `restore-cluster` said "its home keeps moving" at each repeat, and the app stayed at `v0`. A fork of a point with a later version did not boot.

**Cause.** [A node declines a stack whose version it lacks](app-placed-without-its-postgres.md). A restore claims the stack a second time once it is filled, was declined, and began anew elsewhere on volumes that were not empty. A fork booted in the epoch that had made it.

**Fix.** A stack without a release is not declined, since nothing can run yet. A fork's epoch ends at once on such a node, and its first request boots it on another.

**Test.** `TestARestoreFromTheArchiveMayBeginOnANodeWithoutItsVersion` (long). The fork was checked only by the tester's script, which needs two real versions.
