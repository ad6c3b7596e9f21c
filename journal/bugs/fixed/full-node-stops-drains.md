# One node with a full disk kept the drain of another from ending

Status: fixed. Rank C3.

Found at `5369cf9` by the tester of the cluster, a model: `cluster/full_node_stops_drains.py`.

**How it showed.** The drain stood at about 30 replicas, with no reason given. Without the full disk it took 7 s.

**Cause.** A shard's next home came from the ring alone, and a stack's from failure domains before free space. The change then waited for an hour on a copy that kept failing, and chose the same node again.
Repair after a loss had the same fault.

**Fix.** A job asks its new node how the copy fares, and ends once that has run out of room twice. The group then passes the node over for a minute, or ten times as long as the failure took, if there is another.
So it does with a node that cannot take the release's files. A flag for "full" in gossip was not chosen: a node with 1 GB free is full to a stack of 2 GB.

**Cost.** One small call a second for each copy. Each voter finds out for itself, so the script's drain takes 23 s. Shards that belong on the full node try it again about once a minute.

**Test.** `TestADrainPassesOverAFullNode` in `internal/cluster`.
