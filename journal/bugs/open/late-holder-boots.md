# After a whole cluster's start, an app can boot instead of waking if a request comes before the only node with its image is ready.

Status: partly fixed. Rank C.

**Found by** a developer, a model: 4 of 41 starts of three nodes ended in a boot, and the two that were traced had this cause.

**Cause.** A home that stops last can give its images to nobody. At the next start the other two may form a quorum first. A request then finds the owner silent, and they claim the stack as they would from a dead node.
Committed data is whole. The app's memory is lost, and by reading so is its cache.

**Fix.** Before a claim that would spend images which no other replica has, a silent owner is asked again: until 5 s after this node's own start, and until it has been silent for 3 s.
That is in `offerBeforeBoot` and not in the search, since a replica may learn of the seal only from its failed claim. With the home 2 s late, real nodes woke the app in 3 runs of 3, where it had booted in 3 of 3.

**Cost.** If that owner never returns, the boot begins up to 5 s later after a start, and 2 s later beside a paused owner. So the first request may get a 503. A stack with a standby waits no longer than before.
A home that is later still counts as dead: nothing tells the two apart, and a dead owner's stacks must answer within 10 s.

**Still open.** A tester, a model, started the home 1 to 3.5 s late on busy cores, with three apps that use PostgreSQL and Redis. 3 of 24 wakes booted, though the home was up. No committed write was lost.
In the one that was traced, the home had claimed on an old state, revision 84 of 181, and a second later declined every ask as stuck. By its timing that is `TearDownPatience`, in the end of the failed claim.
`askSoleHolder` asked again only after silence, so that one refusal let another replica boot the stack.

Within the same 5 s it now also asks again after a refusal as stuck. And a claim on an old state has spent no images, so its end is waited for 3.2 s, not 1 s. If the disk really hangs just then, the boot can begin as late as 8.2 s after the start.
Both are shown only in simulation. The other two boots were not traced.
In those 5 s a home is now asked again even if it was never silent. And one whose claim [only waits for a quorum](../fixed/starved-storm-boots-sleepers.md), as is likely while busy nodes start, is never passed over.

**Tests.** `TestReplicasThatHaveJustStartedWaitForTheOnlyHolder`, `TestTheOnlyHolderIsAskedAgainIfItIsStuckAsItStarts` and `TestAnOutdatedClaimIsGivenTimeToEnd`. `cluster/late_home.py` in `test/known` is expected to fail, now and then. It is a shorter form of the tester's, and did not show the bug in its one run so far.
