# After all nodes have stopped, a stack is not served until half of its nodes' neighbours are back too.

Status: open. Rank C1.

Found at `5369cf9` by the tester of the core, a model, as `two_back_after_power_loss`.

**How it showed.** Five nodes went down and two came back. They answered 503 until a third, which held nothing of the stack, was started. The manual promised service with two of the three.

**Cause.** A node's disk is vouched for as a whole, by half of its neighbours.

**Not fixed, by choice.** After a reboot those two now [wait for the third](../../design/old-disks.md) in any case. After a plain restart, fewer witnesses would let [two removed nodes](../open/removed-pair-takes-writes.md) start on each other's word. The wait ends when machines return, or when `--remove` names the lost ones, so safety goes first.

**Tried.** With one witness in place of half, the two served within 4 s, in 3 runs of 3. And two removed nodes of five started, which `TestTwoRemovedNodesOfFiveDoNotStartOnEachOthersWord` now forbids.
No rule can allow one and not the other. In both cases the two have the same disks and marks, and hear only each other. In one the rest are off, and in the other they have recovered the stack without them.

**Test.** `cluster/two_back_after_power_loss.py` in `test/known`, expected to fail.
