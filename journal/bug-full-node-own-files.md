# A node with a full disk cannot start or be drained, and makes `recover` refuse for the whole cluster.

Status: open. Rank C3.

Found at `5369cf9` by the tester of the cluster, a model.

**How it showed.** Each failed with "no space left on device".

**Cause,** from reading. They rewrite a small file first (`token`, `.identity` and `gossip`), and no room is reserved for the node's own files.

**Test.** `cluster/full_node_cannot_start.py`, `cluster/full_node_cannot_drain.py` and `cluster/full_node_stops_recover.py` in `test/known`, expected to fail.
