# Beside many apps that write flat out, a node takes more than its 450 MB.

Status: partly fixed. Rank C.

**Found by** a tester, a model. It is what [the shared bounds](../fixed/writers-exhaust-node.md) left.

**How it showed.** Twenty writers on a home of two cores took 710 to 1,247 MB. On disks of 125 MB a second it was far worse: 2.1 GB on all three nodes, and a quiet neighbour's requests were refused.

**Cause.** Each group still got a quarter of its old allowance, however many there were, and each could have a whole batch on its way, which is held four times. All of them wrote their logs at once, each through a buffer of its own, and a small commit waited behind the lot.

**Fix.** There are three parts. Each row adds one, with twenty apps that store 100 MB beside one that commits ten rows a second.

| | Disks in memory: the home's MB; the neighbour's median | Disks of 125 MB/s: the largest node's MB; the neighbour's median; its 503s |
|---|---|---|
| Before | 996, 1,247; 1.9, 2.8 s | 2,131; 2.3 s; 268 of 418 |
| Crowded logs share 32 MiB between checkpoints, and as much for followers. Beyond 18 MiB on their way, batches are of 256 KiB | 542, 564; 0.4, 0.6 s | Not run |
| Instead, *n* writers each get 1/(2*n*−1) of a lone one's allowances | 449, 463; 0.2 s | 684; 4.8 s; 57 of 534 |
| Three logs write in bulk at once, and a log keeps at least 4 MiB for a follower | 480, 502; 0.2 s | 428; **23 ms**; none |

The writers were no slower: 13 to 15 s in memory, and with half the data on the capped disks 21 s against 20. Without the turns, that took 25 s.
In memory the neighbour waits for the two cores.

**Cost.** On a node whose logs hold over 64 MiB, a busy one checkpoints as often as each MiB. Among many writers a batch is small, so a lag of 256 KiB now counts as an import's, where it took 1 MiB.

**Still open.** The home can pass 450 MB by a tenth. Each log may hold a MiB, and four more for a follower that lags, however many there are. A batch is still held four times.

**Tests.** `TestFewLogsWriteInBulkAtOnceAndHoldNoCommitUp`, `TestAllMountsShareOneBoundOnTheirOverlays` and `TestTheLogsMemoryDoesNotGrowWithTheNumberOfWriters`. The last passes with 36 writers, and is expected to fail with 200.
