# A sleeping app that is moved onto a node after its `prepare-reboot` boots with an empty cache, if no node can then run its images.

Status: fixed. Rank C.

**Found by** [a tester of the platforms](../../runs/testers-of-cc730220.md#kernels), a model. `53947997` has it too.

**Cause,** by reading. A move seals no keys, and `PrepareReboot` passes over a stack whose home is elsewhere.

**Fix.** The node's stop first saves each sleeper that has come since, for up to 20 s. That covers a move, a drain's hand-over and the evening out of load alike, where a hook on arrival would need one for each.
A machine that crashes in between still loses those keys.

**Test.** `TestASleeperThatIsMovedOntoAPreparedNodeKeepsItsCache`.
