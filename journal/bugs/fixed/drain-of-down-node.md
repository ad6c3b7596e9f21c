# `drain` said that a down node "holds nothing" while it held the only copies of acknowledged rows.

Status: fixed. Rank A9.

Found at `5369cf9` by the tester of the cluster, a model (`cluster/drain_of_down_node.py`).

**How it showed.** Two of an app's three nodes were down. `drain` of each succeeded at once, the disks were wiped, and a row was gone.

**Cause.** `Drain` retired a silent node and returned. Nobody asked whether its groups could replace it.

**Fix.** It still retires the node, and then waits until no group has it as a voter (`cluster/repair/retire.go`). The groups come from the directory, which alone knows
a stack whose nodes are all down, and from the nodes that are up, since the directory learns of a move late. It fails, and says to keep the disk, once all that are left
lack a quorum or a node to go to, or if the directory cannot be read. The verb now finds retired nodes, so it can be repeated.

**Considered.** Succeeding with a different sentence would have kept every script working. But a script reads only the exit status, and older clients print their own sentence.

**Cost.** The verb takes as long as the repair, reads the whole list of apps once, and asks every node once a second. In a cluster of three it fails until a node is added.
A stack that has no name and no replica up is not seen.

**Test.** `TestADownNodeIsDrainedOnlyOnceItsReplicasAreReplaced`.
