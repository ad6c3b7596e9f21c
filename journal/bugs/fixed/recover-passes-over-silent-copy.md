# `recover` could pass over a newer copy on a silent node.

Status: fixed. Rank A.

Found by a review, by a model.

**How it showed.** The survivor and the directory had both missed a move, two nodes were lost, and the new replica's node was down. `recover` went on from the old copy without naming that node.

**Cause.** It [waited only for the nodes](../../design/directory-failures.md) that the survivor or the directory named, and the directory heard of a move afterwards.

**Fix.** A stack's entry names a node before that may vote. The group itself sees to that, so no caller can forget it. The name goes with the next change of voters, which also ends any change that was planned before.
Nothing but gossip says where a shard is, and a recovered shard may have lost such a name. So a shard's recovery waits for the 32 nodes that repair chooses from, and that of an app whose entry is missing, or older than its shard's recovery, for all nodes.

**Weighed.** Keeping a shard's next node in another shard would let one lost shard stop the repair of others.

**Cost.** A move takes one more write, and waits while the name's shard has no quorum. A shard's recovery needs the silent nodes near it started or removed.

**Not covered.** A move that a node of `62b2aab3` leads, during an upgrade. A shard with no copy left waits only for the nodes that it names. In both cases a copy that returns is kept as a fork.

**Tests.** `TestRecoveryWaitsForASilentNodeThatTheStackHasMovedTo`, `TestRecoveryWaitsForEveryNodeWhereTheDirectoryMayHaveMissedAMove`.
