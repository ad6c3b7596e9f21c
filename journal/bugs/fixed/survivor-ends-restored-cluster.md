# One survivor of a lost cluster could end the cluster that had been restored in its place.

Status: fixed. Rank A.

**Found by** a tester, a model. 2 runs of 2.

**How it showed.** Three nodes of four lost their disks while the fourth was paused. The operator founded a cluster on the three, restored it, and it took writes. When the fourth came back, all three exited and joined its cluster, which had no quorum. Every app gave 503, and the new writes were only in copies that `forks` listed.

**Cause.** A cluster [yields to a larger one](../../design/membership.md#a-single-seed) that has a member at its address. "Larger" counted the dead.

**Fix.** The caller first asks its members, or 64 of them. The other cluster yields only if more answer than it has itself, and they are most of the caller's.
Counting those that are listed as up would not do: a node that was paused lists all as up for its first seconds, which is just when it calls.

**Cost.** A cluster of two whose seed founds another by mistake no longer wins it back, and nor does one of an earlier release. The two then stay apart, with all their data.

**Test.** `TestWhatIsLeftOfALostClusterDoesNotEndItsSuccessor`.
