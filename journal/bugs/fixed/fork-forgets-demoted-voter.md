# A fork that was made beside a demoted node had no place for it, and so stayed down after `remove` of a second node.

Status: fixed. Rank C.

**Found by** [a tester of maintenance](../../runs/testers-of-maintenance.md), a model. It came with [demotions](../../design/reboot-beside-dead-node.md).

**How it showed.** In a cluster of three, the demoted node returned, and another died and was removed. Every app answered within 3 s, but for the fork, which was still refused a minute later.

**Cause.** A fork takes its parent's voters, which were two. The survivor of a pair goes on only with a learner.

**Fix.** The fork also takes its parent's learner, as a new app takes a node that is down.
Letting a survivor go on with any node would have cured it too, but would make that step automatic in groups that never had a third replica.

**Test.** `TestAForkKeepsAPlaceForItsParentsDemotedVoter`.
