# Shards move as many at a time as the cluster answers promptly

Topic: The cluster and its front. Sixteen open changes on each node could keep a slow cluster busy with nothing but their repeats.

**Problem.** Three tests of `internal/cluster` failed in CI, under the race detector, on a machine whose host took up to 35% of its time. Only part of one log was kept, so the causes here are those that reproduced.
In a cgroup with a quarter of a core, these three and `TestReplicasMoveToNewMachinesAndEvenOut` failed 8 runs of 8, after twice the CPU time that most of them need to pass.

A leader repeats what is unanswered every 50 to 200 ms, and a survey every 250 ms, however long answers take. Three nodes had 48 changes open, and a node fetches four copies at once.
Once the queues were longer than those timers, they only grew. Copies and elections met their 5 s limits. Then other voters stood in for the same shards, as all sorted them alike.

## Options

Those four tests, each on a quarter of a core, beside other work. The same build passed 7 and then 4 of 8, so small differences mean nothing.

| Option | Passed | |
|---|---|---|
| As it was | 0 of 8 | |
| Scans paced by their CPU time (`fda88659`) | 1 of 16, against 0 of 16, with four tests on one shared core | Dropped. Pacing by the clock is what makes scans give way |
| Logs read into pooled buffers | 0 of 8 | Our first guess was the 130 KiB of garbage of each load. Kept, but it was not the cause |
| Also 4 jobs a node, and 8 shards founded at once (`6877fb27`) | 11 of 16 | |
| Also a queue between scans, a node's own share first, and no repeated handshakes; 16, 8 and 4 jobs | 0, 0 and 4 of 8 | |
| **The same with a window of 2 to 16** | 11 of 12 | Chosen |

The window grows by one with each job that succeeds within two ticks, and each slower one halves what it has above two. A fixed 4 costs time where jobs wait for disks.
With 20 ms syncs and no race detector, one node's shards grew to three in 7.3 and 8.6 s with 4 jobs, 4.4 and 4.6 s with 8, 3.1 to 5.9 s with 16 (five runs), and 3.6 to 4.4 s with the window (three).
Its cost, by reading: two jobs that hang on a node which still answers can now hold a node's other shards up, where it took sixteen.

## What else the starved runs showed

| Finding | Change | Gain |
|---|---|---|
| A voter missed the change by which its leader removed itself. The others reported that they were led for the 30 s that they stayed loaded, so nobody was elected | That report is ignored if all members answer and one has missed a change | `TestRepairLeavesATenthOfADisk` on 0.8 cores took over 40 s in 4 runs of 15, and now at most 25 s in 16 |
| Messages to a wiped node's old ID made a handshake with its successor as often as every 20 ms | The refusal stands for a second | With the queue, the wiped disks' test took 20 s of CPU time, from 28 |
| A drain's listing had 64 shards elect at once, and timed out | Every listing asks 16 at a time, and a drain tries twice. A second try alone (`388ae1d4`) failed 5 of 5 on 0.3 cores | On 0.45 cores 4 of 4 passed, against 3 of 4, in a median of 50 s against 73. It costs a listing three more round trips, and up to four times the wait for shards that are up but do not answer |
| Each voter of each shard found out for itself that a node was full | One shard's refusal counts for all | `TestADrainPassesOverAFullNode`: about 25 s before, 65 s with the window alone, 13 s now |
| One broken connection ended the wait for a drain | The poll is repeated once | Seen once |
| A recovery reported failure after its salvage, once. By reading, it had paired the group with a node that had died since its last probe | The partner is pinged first | Not reproduced in 182 runs |
| In CI a full node had no room for 10 s. Its reserve waited for a scan | It is spent as the drain begins | By reading; not reproduced |

The tests also run two clusters at once on 32 cores, not three. Their limits and loads are unchanged.

## Left

- The timers ignored the round trip. That was the root, and was [fixed later](../bugs/fixed/repeats-swamp-slow-cluster.md).
- `Core.Status` judges "just heard from a leader" by the time of the replica's last step. A true clock would also depose a stalled home sooner, which needs the fault tests first.
- Enough starvation still fails tests. With the window but without the changes to elections, listings and polls, the whole package on 0.6 cores failed 2 and 4 tests of 38.
  At up to 54% steal the old code failed 5 of the 22 tests that it reached. The new failed one test in each of two runs of three, both in listings, and only then got the limit for all listings and the second try.
