# After all nodes have stopped, a stack is not served until half of its nodes' neighbours are back too.

Status: open. Rank C1.

Found at `5369cf9` by the tester of the core, a model, as `two_back_after_power_loss`.

**How it showed.** Five nodes went down and two came back. They answered 503 until a third, which held nothing of the stack, was started. The manual promised service with two of the three.

**Cause.** A node's disk is vouched for as a whole, by half of its neighbours.

**Not fixed, by choice.** After a reboot those two now [wait for the third](../../design/old-disks.md) in any case. After a plain restart, fewer witnesses would let [two removed nodes](removed-pair-takes-writes.md) start on each other's word. The wait ends when machines return, or when `--remove` names the lost ones, so safety goes first.

**Test.** `cluster/two_back_after_power_loss.py` in `test/known`, expected to fail.
