# A single seed that is wiped while it is cut off founds a second cluster, whose apps are later set aside.

Status: open. Rank A.

Found by a tester, a model.

**How it shows.** It [answers 503](../fixed/first-node-loses-key.md) until someone deploys to it. That app goes to `groups.discarded` when the real cluster reaches the node.

**Cause.** With an empty disk and no caller, this start is the same as its first.

**Not attempted again.** Only an explicit step to found a cluster tells the two apart, and that would stop every first start that follows the released manual. Three seeds are safe.

**Test.** `TestAWipedSingleSeedFoundsNoSecondCluster`, an expected failure.
