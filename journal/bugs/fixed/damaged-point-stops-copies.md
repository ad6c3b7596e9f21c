# A bad block in an old point kept a last replica from being copied or recovered.

Status: fixed. Rank A.

Found by a review, and shown by two testers as `old_point_condemns_present`. All are models.

**How it showed.** `recover` from such a survivor failed and the app stayed down, though its present data was whole. A lone node got no second replica, and each try interrupted the app. A damaged earlier release stopped new replicas too.

**Cause.** A copy reads every point, and a block that no replica could supply counted as damage to the whole replica.

**Fix.** A volume can name the points that it cannot read, once its present has proved whole. `recover` and `forks open` drop those. So does a replica whose members all wait for a copy, by a record in the log. The node's log names each point.
While another replica may be whole, nothing is dropped: the damaged one takes a new copy, as before. An earlier release that no replica can mend is left out of a copy.

Rejected: copying the bad block as a bad block. It would keep the rest of the point, but not cover a damaged tree, and a rewind to it would damage all three replicas.

**Cost.** `recover` reads an app with history once more. A lone replica's app is interrupted once.

**Test.** `TestABadBlockThatOnlyAPointHasDoesNotStopACopy` spoils each block in turn. On real nodes, `TestRecoveryGoesOnWithoutADamagedPoint`, `TestALoneReplicaIsCopiedWithoutADamagedPoint` and `TestALoneReplicaIsCopiedWithoutADamagedOldRelease`.
