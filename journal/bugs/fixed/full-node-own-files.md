# A node with a full disk could not start or be drained, and made `recover` refuse for the whole cluster

Status: fixed. Rank C3.

Found at `5369cf9` by the tester of the cluster, a model: `cluster/full_node_cannot_start.py`, `full_node_cannot_drain.py` and `full_node_stops_recover.py`.

**How it showed.** Each failed with "no space left on device".

**Cause.** Each first rewrites a small file (`token`, `.identity` and `gossip`). Tenants must leave some of the disk free, but other programs need not.

**Fix.** The node holds 8 MiB in `DIR/reserve`. A save of its own that lacks room borrows a little, doubling until it fits, and the reserve then takes the room of the file that was replaced.
To delete the reserve at the first need would have worked once: whatever filled the disk takes that room too. The marker of a removed replica borrows in the same way.
A drain or a recovery on a full node gives 6 MiB to the logs, which must grow before they can go. The token is written only if it has changed.

**Cost.** 8 MiB for each node. A disk that is full before this release first starts gets its reserve once 40 MiB are free.

**Tests.** `TestAFullNodeAnswersARecoveryAndIsDrained` in `internal/cluster`, and `TestTheTokenIsSavedOnAFullDisk` in `internal/node`.
