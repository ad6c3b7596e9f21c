# A drain of a node whose disk stayed full could stall after that node had crashed

Status: fixed. Rank C2.

**Found by** the core's tester, a model: `core3/full_node_drain_stuck.py`, in 4 of 7 runs. `5369cf9` cannot drain a full node at all.

**How it showed.** Some stacks had not left after 70 s. With room on the disk all left in 7 s.

**Cause.** The leader sends a new replica its copy, and must flush its own first. After the crash nobody led, so the draining node chose itself. The flush met `ENOSPC` and stopped the replica, and the next try chose the same node.

**Fix.** When nobody leads, a node with under 256 MiB free leaves the lead to a voter that has more (`repair.donor`). A full node that still leads fails once, which ends its lead.

**Cost.** None with room on the disks.

**Test.** `TestAFullNodeThatCannotSendACopyIsDrainedFromTheOtherReplicas`.
