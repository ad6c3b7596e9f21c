# An old disk and a former member that returns can serve old rows, and displace the newer replicas.

Status: open. Rank A.

**Found by** a tester of [the rule for old disks](../../design/old-disks.md), a model, in two runs of two.

**How it shows.** One replica is off and repaired away. A second is drained and removed. The third's replicas are put back over a reboot, without its identity, and the first returns. The app answers without a later row, and the newer copies become forks.
With an image of the whole disk, the node's counter noticed.

**Cause,** by reading. The old log asks only the members that it knows, and a former one vouches.

**No fix was tried.** A doubted replica could also ask those that the directory lists.

**Test.** `TestAnOldDiskAndAFormerMemberMakeNoQuorum`, expected to fail.
