# A replica that may be old waits for the others

Topic: Data and ownership. A mark in the machine's memory shows that a log is current; without one, the other voters must bound what it can have forgotten.

## The problem

A node on a snapshot of its disk [made a quorum with one that had been away](../bugs/fixed/unseen-rollback.md), and acknowledged writes left the app. Nothing on those two disks tells this from a power loss.

## The rule

Each synced write of a log is marked in a file on a tmpfs, before it is answered: term, vote and last position, 64 bytes for a group. Each reading of a log compares the two.
A replica that is short of its mark, or has none, drops every message until all the other voters of the newest members have answered or are removed. Among five or seven, a quorum of others will do.
It then enters their highest term, gives no vote in that term, and backs no log that is short of their best, its own included. It is marked again once it has come as far.

| Option | Verdict |
|---|---|
| One mark for the node, with its counter | The counter rises once in 1 to 15 s, and says nothing of a single log that is replaced |
| The node waits for all its neighbours | One dead machine would stop stacks that it has no part in, and a stack's replicas need not be neighbours |
| A doubted replica counts as having lost its log | After a power loss all three have |
| It stays silent until it has caught up | The same: the best of three doubted logs needs a vote |
| A retired node counts as given up | It may return, with the only copy of a write. So may one that has [a successor at its address](../bugs/fixed/reboot-awaits-wiped-node.md) |
| The file in `/run` | On the test machine that is on the disk |

## Cost

A reboot beside a dead node stops the stacks that the two share, until `remove`, [unless the dead one has lost its vote](reboot-beside-dead-node.md). So does the first start after an upgrade, and each start in a container with a fresh `/dev/shm`.
Each sync of a log adds one 64-byte write to memory; that was not timed. A node's file stays until the machine reboots.

Two tests cut a node's power while another was dead, and expected service. They now give the dead one up first. The tests of forks now put the marks back too, as nothing else forks a history.

## Tests

`TestOldDisks` and `TestForks` passed 3,000 seeds each. A power loss in the simulation now takes the marks, in every scenario.

## What a node checks at its start, in detail

A node's ID lives in `DIR/groups/.identity`, with a counter that its [neighbours](membership.md) remember. The counter rises at each start, and every second while the node's logs grow (up to 15 s on a swamped disk).

The counter can miss a snapshot, so each replica also checks its own log. The node marks how far each log has come in `/dev/shm/tidewell-marks`, which lasts until the machine reboots.
A replica whose log is short of its mark, or has none, neither votes nor serves until the stack's other two nodes have said how far they are. It then catches up. A shard of five or seven needs a quorum of the others.
If one of them is removed, it also waits for the directory, and for the nodes that this names.

So a plain restart needs one other node of three, and a reboot needs both, unless one has [lost its vote](../design/reboot-beside-dead-node.md). A node that is listed as down loses it:

- **At the orderly stop of another** of the stack's nodes, if it has been listed so for 12 s, the third is up and no new replica is being copied. The stop tries for up to 20 s.
- **After `--demote-after` (5 minutes),** wherever it is not replaced, as in a cluster of three or a zone's outage.

It gets its votes back soon after it returns. Until then its stacks need both other nodes. If one of those dies, `remove` it: nothing is lost, and `recover` is needed only if it died during the change of votes, or for [a damaged log](../bugs/fixed/pair-with-damaged-log.md).

Otherwise, while one of the two is down, the stack answers 503, and `status` names that node. Start it, or give it up with `tidewell remove`.
That loses nothing unless a disk really was put back. If the marks prove that, `status` says so, and the stack also needs `recover`. A node that returns empty is waited for too, under its old ID, since its disk may only be unmounted. Reboot with [`roll`](../../docs/operating.md#upgrades-and-restarts), which waits for redundancy.

A node whose machine has stood still for over 30 s, by the times since boot of most peers that can tell, drops its marks and exits, to be started again. While one says so and the others are silent, it forms no quorum with that one.
**A rollback can still go unseen** if a snapshot brings back the machine's memory, marks and all, and [its clock does not show that](../bugs/open/resumed-snapshot-forks.md). Do not resume a node from one: start it empty.
