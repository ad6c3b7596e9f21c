# A first node that was drained, wiped and started again founded a second cluster.

Status: fixed. Rank A10.

Found by the developers by reading, as known bug 5, and repeated by the tester of the cluster as `known05_second_cluster`. All are models.

**How it showed.** The node answered 404 for every app, and nobody ever found it out.

**Cause.** A node without `--join` relies on a former neighbour calling within its first second. Nobody calls a retired node.

**Fix.** The two nodes that follow a retired seedless node on the ring go on calling at its address, until a member has that address or the record expires after 7 days.

**Left.** An empty node with no seeds cannot tell a first start from a partition, and a first start must work. If it founds a cluster while cut off, it still stops when the larger one reaches it.

**Cost.** Three refused connections a second on two nodes, for a week after the first node has left.

**Test.** `TestARetiredFirstNodeThatIsWipedFindsItsCluster`.
