# A single seed whose whole machine is installed again while it is cut off founds a second cluster, whose apps later become forks.

Status: fixed. Rank A.

Found by a tester, a model.

**How it showed.** With its folder wiped, it [answered 503](../fixed/first-node-loses-key.md) until someone deployed to it. That app went to `groups.discarded` when the real cluster reached the node, and no verb could open it.

**Cause.** With an empty disk and no caller, this start was the same as its first.

**First fix.** Before a single seed admits a node, it leaves an empty file beside its key file, named by the key and its address. While that is there it founds nothing, and its log names the file.
If it does found a second cluster and yields, that cluster's stacks become forks, which `forks` lists and opens.

**Cost.** To begin again with the same key and address, the operator deletes that file.

**That was not enough.** The file went with the machine. And this page was wrong to call three seeds safe: of seven members, three seeds that were wiped together founded a second cluster in 3 runs of 5, with nothing cut off.

**Fix.** Seeds found a cluster only [on the operator's order](../../design/founding.md). The note is gone.

**Tests.** `TestReinstalledSeedsFoundNoSecondCluster`, `TestAnOrderOnAnySeedFoundsOneClusterAndIsSpent`, `TestASeedThatIsWipedAndCutOffWaitsForAnOrder`, and `TestTheAppsOfASecondClusterCanBeOpened` (long).
