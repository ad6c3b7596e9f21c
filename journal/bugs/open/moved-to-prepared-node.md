# A sleeping app that is moved onto a node after its `prepare-reboot` boots with an empty cache, if no node can then run its images.

Status: open. Rank C.

**Found by** [a tester of the platforms](../../runs/testers-of-cc730220.md#kernels), a model. `53947997` has it too.

**Cause,** by reading. A move seals no keys, and `PrepareReboot` passes over a stack whose home is elsewhere.

**Not attempted.** The node should save such a stack for its reboot as it arrives. Until then, run `prepare-reboot` again after the move.

**Test.** None yet.
