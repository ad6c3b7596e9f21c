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
