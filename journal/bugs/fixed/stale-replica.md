# A replica that was replaced while its node was away stayed for ever, blocked that node's drain, and could be chosen by `recover`.

Status: fixed. Rank A9 and C4.

Found at `5369cf9` by the tester of the cluster, a model (`cluster/stale_replica_blocks_drain.py`, `cluster/recover_skips_retired.py`).

**How it showed.** Once the replica's old peers had left and the new ones had restarted, its node's drain never ended. With the new ones down and retired, `recover` went on from the old
replica, and five apps lost a row that was safe on three disks.

**Cause.** A replica knew only its own members, all long gone, and the farewell that would have told it is kept in memory. `recover` awaited only the members that the copies named.

**Fix.** The directory is the second witness (`cluster/repair/listed.go`). A replica without a quorum looks its group up every 15 s and compares itself with the nodes named there. It goes
only on their word, as before. A survivor refuses to be salvaged while the directory has newer members that are neither up nor removed, or cannot be read.

**Not done.** Refusing while any node at all is retired: every wiped node leaves one behind, and they are forgotten after a week.
The second script stops early now, because it expects `drain` to succeed on three nodes that hold the only copies.

**Cost.** An app is recovered only after its name's shard.

**Tests.** `TestAReplicaWhoseMembersAreAllGoneLearnsThatItWasReplaced`, `TestAGroupIsNotRecoveredFromAReplicaThatTheDirectoryKnowsToBeReplaced`.
