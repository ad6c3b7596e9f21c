# Repair's copies take a machine's turns

Topic: Speed under load. While wakes keep coming, a new replica waits for a turn on the machine that sends it and on the one that takes it.

## The problem

[On the fleet](../runs/whole-fleet.md), repair made the p99 of wakes four times worse. [Since then](bulk-beside-wakes.md) a copy's bytes make way for the wakes of any node on its disk. By reading, three gaps were left:

- Each node has its own tenth beside a wake, so twelve nodes of one machine have all of it. Between wakes there is no limit, and the requests that follow a wake meet that.
- Most replicas are too small for their bytes to be paced, yet each costs files, syncs and an election.
- Only the sender waited before it began. After a loss in one zone, two zones send to the rest of the third: some 28 copies at once for each of its machines.

## Options

| | |
|---|---|
| Share the background's tenth between a machine's nodes | It would also slow saves, and voters that catch up, by up to twelve times. Not built |
| One turn for each copy, 20 a second on four cores (`9abf3d33`) | No gain, below. We had guessed that the many small copies did the harm. But the large ones go first, and 250 of them filled the storm's last 20 s |
| **A turn, and one more for each 256 KB of data** (`b2802a1e`) | Chosen |

A turn is 200 ms over the number of cores, and five times that beside a wake that has yet to answer. So four cores copy 5 MB a second, but a copy never counts for more than 200 turns, and never waits over 40 s at either end.
Five seconds after a machine's last wake, nothing waits. Drains, the directory's shards and voters that catch up take no turns. A node of an earlier release grants each at once.

## Measured

[Three runs](../runs/fleet-strict.md#the-rehearsals) on the same 12 machines, one for each build. Wakes that were lost with their entry are left out. The first also had larger pools of sandboxes.

| | No turns | A turn a copy | Turns by size |
|---|---|---|---|
| Before the faults: p50, p90, ms | 244, 530 | 221, 648 | 167, 338 |
| After them | 490, 1,877 | 495, 1,999 | 332, 1,660 |
| During repair | 797, 2,893 | 767, 3,175 | **380, 1,587** |
| The median machine's cores in those phases, % | 46, 54, 80 | 49, 63, 80 | 46, 58, **60** |
| Its network during repair, MB/s | 21 | 20 | 6 |
| Until the last machine saw its apps repaired, s | 126, for 8,400 apps | 128, for 17,000 | 117, for 8,600 |

Repair's step in p50 fell from 1.6 times to 1.14, and in cores from 17 to 26 points to 2. **The hosts were calmer in the third run,** with a steal of at most 6% against 54, so compare within a column. Each is one run.
The price: only 23 copies were made in repair's first 20 s, against 250, so stacks stay on two replicas for longer in a storm. The faults themselves still double the wait.

**Tests.** `TestCopiesTakeTurnsBesideAnotherNodesWakesAndNeverStarve` and `TestACopyWaitsForItsTurnAtBothEnds`.
