# A node that is put back to a snapshot of its whole disk can lose acknowledged writes, if the only neighbour that knows better is down.

Status: fixed. Rank A10.

Found by the developers by reading, as known bug 3, and repeated by the tester of the cluster as `known03_unseen_rollback`. All are models.

**How it showed.** With one node down, the other two took a write. One of those went down, the other came back on an older copy of its folder, and the first returned. The row was gone.

**Cause.** A start needs half of the neighbours, and the one that answered had been away for the whole of the forgotten time.

**Fixed for copies of files.** The identity file now names its own inode and time of birth. One that was restored by `cp`, `tar` or `rsync` is another file, and its node then waits for every neighbour. The doubt is kept through restarts
until all have answered; a first version lost it as soon as the node saved its identity as a witness for another.

**At first a stated limit for snapshots of a block device or a file system,** which keep inodes. Take the snapshot at the instant when the third node goes down. The two disks that later start are then, bit for bit, those of a power loss at that instant,
after which two of three must resume. No rule on those two disks can serve one case and refuse the other.

| Option | Verdict |
|---|---|
| Every start waits for all neighbours | Safe. But no node could restart beside a dead one, and a power loss that kills one machine would stop its neighbours until an operator removes it. That gives up a promise for an ordinary fault, to guard against a step that the manual forbids |
| Only witnesses that have kept running count | The same, after a power loss |
| A witness that this disk lists as down does not count | That witness starts on this node's word, and then is up. Refusing both ways can deadlock after partitions, and the case above is untouched |
| Compare the times at which the two stopped | Rests on clocks, and the case above is untouched |

**What followed is fixed.** When the node that knew better returned, the two histories passed for one, and more writes were lost. Replicas now [notice, and keep the other copy](../../design/forked-histories.md).

**Fixed for those too,** by taking the first option for each replica, and [only after a reboot](../../design/old-disks.md). That also catches a copy from the last second, a single log that is replaced, and a synced write that a disk dropped.
A snapshot with the machine's memory [stays open](../open/resumed-snapshot-forks.md).

**Cost.** A machine that reboots beside a dead node does not serve the stacks that they share until that node returns or is removed. A folder that is moved by copying needs all its neighbours for its next start. One optional field in the identity file; an earlier release's file has none, and is trusted as before.

**Test.** `TestACopiedDiskWaitsForTheOneNeighbourThatKnowsBetter` and `TestAFolderThatWasMovedByCopyingKeepsItsNode`. For snapshots, `TestAnOldDiskWaitsForTheReplicaThatKnowsBetter`, `TestOldDisks` in the simulation, and `TestANodeWithAnOldDiskServesNothingUntilTheOneThatKnowsBetterIsBack` on real nodes.
