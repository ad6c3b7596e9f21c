# An app that was made while a node was down did not survive one more fault.

Status: fixed. Rank A.

Found by the tester of quorums, a model, as `one_lost_disk_needs_recover` and `returned_node_no_quorum`.

**How it showed.** The absent node returned after a second had crashed or lost its disk. The app stayed down, and `recover` cost it its durable cache.

**Cause.** A voter with no log may have forgotten one, so it took a copy only with both others up.

**Fix.** A node's [marks](../../design/old-disks.md) list every log that it has had, and do not go back with its disk. A random number names them, and goes with its messages. The creator notes the numbers that it has heard, and the replicas pass them on.
A voter that finds its own among them, and no mark for the group, begins empty and catches up. After a reboot it does so once the third node is back or removed, and needs no `recover`.

**Cost.** About 40 bytes in each comparison of replicas. A stack whose members have changed since its creation still needs both others.

**A failed attempt.** The name's entry in the directory listed a node that did not answer at the creation. That node struck itself off by a conditional write before its first replica, and so could begin empty exactly once.
It passed a test in `internal/cluster`, but both scripts still failed on real nodes, for a reason that was not found. It was taken out.

Rejected by reasoning: two voters have no quorum once either is lost; one replica cannot attest that the other never saw the node; and the node's own list of what it has held goes back with an old disk.

**Test.** `TestAVoterThatMissedTheCreationMakesAQuorumWithOneOther` and `TestAVoterWhoseDiskPredatesTheCreationDoesNotBeginEmpty`.
