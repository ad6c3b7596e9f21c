# One node with a full disk keeps the drain of another from ending.

Status: open. Rank C3.

Found at `5369cf9` by the tester of the cluster, a model.

**How it showed.** The drain stood at about 30 replicas, with no reason given. Without the full disk it took 7 s.

**Cause,** from reading. `cluster/repair/plan.go` picks a shard's next home by the ring alone, and retries the failing copy without trying another node.

**Test.** `cluster/full_node_stops_drains.py` in `test/known`, expected to fail.
