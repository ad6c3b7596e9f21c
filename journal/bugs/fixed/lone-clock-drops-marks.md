# A clock that jumped ahead dropped the marks of an app with one replica.

Status: fixed. Rank A.

**Found by** a model that listed the journal's limits.

**How it showed.** Only in the simulation. No real clock was moved.

**Cause.** There was no other replica to ask for the time.

**Fix.** The node keeps a file of the stretches by which its clock has gone further than its monotonic one, restarts included. For a lone replica they lengthen the period. Comparing the two clocks only since the start would miss a node that boots with a wrong time.

**Cost.** Such points stay longer by the node's downtime, and by up to 10 minutes for each restart. Routine points still thin out by the clock. The first start of this release trusts it.

**Test.** `TestALoneReplicaAgesItsMarksOnlyByTimeThatItHasSeen` and `TestAJumpCountsUntilAWholePeriodHasBeenLivedThrough`.
