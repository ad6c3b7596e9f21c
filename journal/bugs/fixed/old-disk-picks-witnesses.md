# A node on an old disk, or without its list of nodes, vouched for itself.

Status: fixed. Rank A10.

Found at `5369cf9` by the tester of the cluster, a model, as `old_disk_from_one_node` and `lost_gossip`.

**How it showed.** A node came back on a copy from when it was the only one, and all three nodes then answered without ten acknowledged rows. A node without its `gossip` file listed only itself, for good.

**Cause.** The witnesses came from the saved list, which was as old as the disk. With none listed, none was needed.

**Fix.** A node that lists no neighbour greets its seeds and listens for probes. Whoever it meets becomes a witness, even one that has lost its list too. It starts alone only if its seeds have answered, or its list shows that all others
have gone, and it remembers no neighbour's counter that its list cannot explain. Probes also carry the highest counter seen of the receiver, so a node that got past the check stops at its first contact.

Taking the seeds' lists was not enough: when all three nodes had lost theirs, each found an empty one. So those that have met exchange lists again once they are up.

**Cost.** A cluster of one starts 1.2 s later, and 6 s later on a copied folder. One optional field in probes.

**Test.** `TestADiskFromWhenTheNodeWasAloneIsCaught`, `TestNodesThatHaveLostTheirListsFindEachOther` and `TestANodeStopsWhenItHearsOfATwin`.
