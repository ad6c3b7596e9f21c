# A copy that a lost node had begun stayed in its group for ten minutes

Status: fixed. Rank C4.

**Found by** a developer, a model, as one failure of `TestALostReplicasSuccessorIsSuppliedBeforeItVotes` on a busy machine.

**How it showed.** A group still named a retired node as a learner a minute later. A drain of a node that is down waits until no group names it, so it would have waited too.

**Cause.** Repair leaves an unfinished copy alone for 600 ticks, in case its move goes on. It did so even when the learner's node was gone for good.
In the test, a shard had begun to move to the node just before that was stopped. Thirty-two runs of the test alone did not repeat it, so the cause comes from reading, and the new test forces the order.

**Fix.** Only a learner that is neither lost nor draining gets that time. It costs nothing.

**Test.** `TestACopyThatALostNodeHadBegunIsDroppedAtOnce` in `internal/cluster`.
