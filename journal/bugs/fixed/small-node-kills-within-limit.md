# The memory that a small node kept for itself got apps killed while a third of it was unused.

Status: fixed. Rank B.

**Found by** a tester, a model, on a node of 1 GiB. A lone app with `--memory 900M` was killed before it had 720 MB. And a build of 280 MB got a neighbour of 400 MB killed three times, and survived itself.

**Cause.** [The tenants' common limit](memory-storm-stalls-nodes.md) kept a third of the node from them, whether or not it was needed. At that limit the kernel killed the largest process.

**Fix.** The kernel's limit keeps only a seventh. Pacing still keeps a third while several stacks grow, which costs waits and sleeps but no kill. A build has a higher `oom_score_adj` than an app: 1000 against 500.

**Cost.** Apps together still get only 878 MiB of 1 GiB, and `deploy` does not warn of a `--memory` above that. An app that wakes from an earlier release's image keeps its 1000 until it boots.

**Tests.** `TestALoneAppMayUseWhatAnIdleNodeDoesNotNeed` and `TestABuildIsKilledBeforeAnApp`.
