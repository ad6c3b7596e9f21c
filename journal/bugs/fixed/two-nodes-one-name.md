# `prepare-reboot` and `drain --undo` acted on either of two nodes that had one name.

Status: fixed. Rank C11.

The tester of the cluster, a model, read it in the code at `5369cf9`.

**Cause.** Only `drain` checked for a twin, in its own handler. An operator could prepare one machine and reboot the other, which empties its caches.

**Fix.** The check is in the look-up that the three share, and a node's ID is accepted in place of its name.

**Test.** `TestDrainRefusesANameThatTwoNodesHave`.
