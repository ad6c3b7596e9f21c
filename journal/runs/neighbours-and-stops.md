# Quiet neighbours, and orderly stops of many and of large stacks

Topic: Tests and measurements. Quiet neighbours failed no request beside a build, an import or twenty writers, but did in a storm that needs three times the memory. A stop with five stacks of 1 GB refuses nothing. One with 300 small ones boots nothing, but refuses if the other nodes are short of processors.

Three real nodes shared four cores of a machine whose load stood at 35 to 80 on 32. Disks were in memory, or ext4 on capped loop devices. Apps were Node, and their requests came in an open loop. A model ran each row once unless it says otherwise, with scripts that are not kept.

## Stops

The home gets SIGTERM. Requests enter through the other two. "Before" is `3390b2de`, and "after" has [the wait for the next home](../bugs/open/stop-outruns-wakes.md).

| Awake on the home | | The stop, s | Refused | Booted; caches emptied | Longest wait, s |
|---|---|---|---|---|---|
| 300 with a cache, 30 of them with a database; 30 requests a second | Before, twice | 19, 20 | **23**, 0 | None | 2.8, 1.0 |
| | After, three times | 20, 36, 25 | 0, **141**, 0 | None | 0.7, **5.4**, 2.1 |
| … and 0.4 of a core for each other node | Before | 59 | **875**, and 17 other failures | None | 25 |
| Five with 1 GB of heap, a database and a cache; 50 requests a second | After | 14 | 0 | None | 2.8 |
| … each rewriting all its pages every 3 s | After | 14 | 0 | None | 3.5 |

The home itself took 730 MB for 300 awake stacks. With a database in each, their three replicas would not have fitted the memory.

## Neighbours

| Beside | Disks | The neighbours' requests | Their median; slowest, ms | Boots | The home's own MB |
|---|---|---|---|---|---|
| A build of 800 MB | 125 MB/s | 1,095, all 200 | Up to 264 in 5 s; 969 in the last 35 s | None | |
| An import of 400 MB, three times | In memory | About 200 each, all 200 | 10; 55 | None | 316 |
| The same | 125 MB/s | 457, all 200 | 16; 203 | None | 358 |
| Twenty writers of 100 MB, twice | In memory | About 160 each, all 200 | 227; 726 | None | **502** |
| The same | 125 MB/s | 465, all 200 | 23; 556 | None | 418 |
| Twenty writers of 8 MB | 10 MB/s | **228 of 450 refused** | 2,018; 13,014 | None | 377 |
| Sixteen sleepers of 200 MB that all get visitors, on nodes of 1 GB | Not capped | 720, all 200 | 29; 3,781 | None | |
| Forty such sleepers, twice | Not capped | **209 and 17 of 720 failed** | 12; 45,001 | **One**, and none | 245 |

- **Twenty writers on the capped disks broke it at first,** with 2.1 GB on every node and two thirds of the neighbour's requests refused. The rows are with [the fix](../bugs/open/writers-have-no-hard-bound.md). A lone import took 6.8 s with it against 6.0, at the median of three on a noisy machine, and 19.8 against 19.1 on the capped disks.
- At 10 MB a second a commit takes about 200 ms, and that neighbour makes ten a second on one connection.
- In the smaller storm the kernel killed nothing. The small apps were put to sleep and woken with their memory, and 31 of the large apps' 3,312 requests were refused. It needs 3.2 GB beside the nodes' own, which is 1.2 times what their tenants may have. The larger needs three times that, and [stalls nodes](../bugs/open/deep-storm-stalls-node.md).

A stall of the disk has [its own entry](../bugs/fixed/stall-after-burst-boots.md). One cluster of about 45 did not form within a minute. Its logs were not kept, and it did not happen again.
