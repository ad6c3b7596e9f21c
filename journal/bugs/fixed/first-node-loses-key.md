# A node without `--join` that loses its disk and its key, and starts while no neighbour can reach it, answers 404 for every app until it is given the cluster's key.

Status: fixed. Rank B.

**Found by** the core's tester, a model, by reading. A developer, also a model, then showed it on real nodes.

**How it showed.** A first node that had made its own `DIR/key` was wiped and started beside two running neighbours. It made a new key, founded a cluster and answered 404 for their app, also after a restart.

**Cause.** Such a node listens for a neighbour's call before it founds anything. With a new key each call failed in the handshake, and counted for nothing.

**Fix.** The transport notes a caller that names itself as a node and then refuses this one's key. An empty node without `--join` that has had such a call founds nothing.
It answers 503, and its log asks for the cluster's key. The callers need no change.

**What it could harm.** A new cluster at an address that an old one still calls. That node now waits, and its log says to give `--join` its own address, which founds a cluster whoever calls. The test tries that.
The caller has proved nothing, so a stranger on the peer port can hold up a node's very first start in the same way. Nodes that have `--join` or a cluster ignore such calls.

**The rest.** If nobody calls within its first second, the node founds a cluster, as any first start must. With a new key it cannot tell a former neighbour from a stranger.
So the setup is prevented: a node whose `--join` names no other takes no members, and the joiner's log gives the flag to add. A node with `--join` makes no key.

There are two exceptions. A node that has members already goes on taking them, and warns: else an upgrade would keep a wiped member out. So the calls to seedless nodes stay.
And a single seed that names itself and has a `--key-file` takes members, since the manual allowed a list of one and scripts grow clusters so. It cannot make a new key.
Wiped and cut off, it founds a cluster, which lasts until [the larger one reaches it](../fixed/second-cluster.md). A tester saw it answer 404 meanwhile, so it now answers 503 until it has had an app or a member:
a 404 from a cluster with no apps tells nobody anything. A note of its members beside the key would not outlast a reinstall. Its API still lists no apps, and a deploy to it ends the 503s.

**Since replaced** by [an order to found](../../design/founding.md), which needs neither the 503 nor the watch for a foreign key.

**Tests.** `TestASeedThatIsWipedAndCutOffWaitsForAnOrder`, `TestANodeThatWouldForgetItsClusterTakesNoMembers` and `TestANodeWithMembersDoesNotStartWithoutSeeds`.
