# Apps that wrote at once exhausted their home's memory, and it hung.

Status: fixed. Rank B.

**Found by** a tester, a model, on nodes of 2 GB.

**How it showed.** Twenty apps each stored 100 MB. The node's own process reached 1.2 GB and stood still, all twenty requests got 502, and a quiet neighbour booted elsewhere. With no limit, six apps drove it to 1,940 MB.

**Cause.** Every bound was one group's: 16 MiB of overlay, 16 between checkpoints, 32 kept for followers, and a buffer for each rewrite of the log. The collector doubled the sum.

**Fix.** All overlays share 32 MiB. Beyond that each writer may have one batch on its way, so a stalled log holds up no other's.
Once all logs together hold 96 MiB, each checkpoints after a quarter as much, and keeps a quarter as much for followers. The heap may grow by half between collections, and not double.

A memory limit for the collector was rejected: a node with very many replicas would sit above any fixed one, and collect without end.

**Result.** The same load failed nothing in five runs, and took 710 to 1,094 MB on the home.

**Cost.** Beside many writers there are four times as many checkpoints, and a slow follower needs a diff sooner. The sum is [no hard bound](../open/writers-have-no-hard-bound.md).

**Tests.** `TestAllMountsShareOneBoundOnTheirOverlays` and `TestManyBusyLogsShareTheNodesMemory`.
