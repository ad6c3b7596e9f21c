# A node did not start if it was upgraded for a second time, after its neighbours had gone back to `53947997`.

Status: fixed. Rank C.

**Found by** [a tester of maintenance](../../runs/testers-of-maintenance.md), a model. It came with [deposits](../../design/reboot-beside-dead-node.md).

**Cause.** Its folder still had the receipt of its first stop, so it waited to hear the holders. They were up, but did not know the call, and that counted as silence.

**Fix.** A process that lacks the call holds no deposit, so its refusal is an answer. A refusal for too many calls is still none, since that holder may yet confirm the deposit to another process.

**Test.** `TestANodeIsUpgradedAgainAfterAllHaveGoneBack`.
