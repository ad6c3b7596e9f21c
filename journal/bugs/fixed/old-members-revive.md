# An old disk and a former member that returns could serve old rows, and displace the newer replicas.

Status: fixed. Rank A.

**Found by** a tester of [the rule for old disks](../../design/old-disks.md), a model, in two runs of two.

**How it shows.** One replica is off and repaired away. A second is drained and removed. The third's replicas are put back over a reboot, without its identity, and the first returns. The app answers without a later row, and the newer copies become forks.
With an image of the whole disk, the node's counter noticed.

**Cause.** The old log asks only the members that it knows, and a former one vouches.

**Fix.** A quorum of other voters with logs knows of any change of members. A replica in doubt that hears fewer now asks the directory, which [names each voter beforehand](recover-passes-over-silent-copy.md), and waits for those nodes too. For a shard it asks gossip's map.
Only their members count, not their logs: a learner with entries that never committed would bar every voter.

**Cost.** After a reboot, a stack with under three voters, or a removed one, needs one read from its name's shard, and waits while that has no quorum.

**Not covered.** A directory that has forgotten the same moves, through a `recover` of that shard, or a shard whose map was put back on every node in reach.

**Tests.** `TestAnOldDiskAndAFormerMemberMakeNoQuorum`, `TestAnOldDiskWaitsForTheNodesThatTheRegistryNames`, `TestARebootNeedsTheRegistryOnlyWhileAVoterIsGone`.
