# A single seed whose whole machine is installed again while it is cut off founds a second cluster, whose apps later become forks.

Status: partly fixed. Rank A.

Found by a tester, a model.

**How it showed.** With its folder wiped, it [answered 503](../fixed/first-node-loses-key.md) until someone deployed to it. That app went to `groups.discarded` when the real cluster reached the node, and no verb could open it.

**Cause.** With an empty disk and no caller, this start was the same as its first.

**Fix.** Before a single seed admits a node, it leaves an empty file beside its key file, named by the key and its address. While that is there it founds nothing, and its log names the file.
If it does found a second cluster and yields, that cluster's stacks become forks, which `forks` lists and opens.

**Cost.** To begin again with the same key and address, the operator deletes that file.

**Still open.** The file goes with the machine, and a read-only key folder takes none. Only an explicit step to found a cluster then tells the two starts apart, and that would stop every first start that follows the released manual. Three seeds are safe.

**Tests.** `TestASingleSeedThatIsWipedAndCutOffDeniesNoApp`, and `TestTheAppsOfASecondClusterCanBeOpened` (long). `TestAReinstalledSingleSeedFoundsNoSecondCluster` is an expected failure.
