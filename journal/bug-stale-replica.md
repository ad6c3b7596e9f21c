# A node that was away can keep a replaced replica for ever, and then cannot be drained.

Status: open. Rank C4.

Found at `5369cf9` by the tester of the cluster, a model.

**How it showed.** Its drain stood at "1 replicas left" once the replica's old peers had left and the new ones had restarted.

**Cause,** from reading. A replica learns of its removal only from members that it knows, or from a farewell that is kept in memory (`store/group/check.go`).

**Test.** `cluster/stale_replica_blocks_drain.py` in `test/known`, expected to fail.
