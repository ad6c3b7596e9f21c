# One wake at full size, beside CRIU and a boot

Topic: Tests and measurements. A Node stack with 1 GB of heap wakes in 73 ms on a route that it knows, and in 202 on a new one. CRIU restores such a process in 382 ms lazily and 728 eagerly. The goal of five times the best peer is missed on like work: it is 1.9. Stands: yes.

CRIU 4.1.1, built from Debian 13's source, and `441b5d3e` ran in turn, CRIU first, three times each. The virtual machine had 32 AMD EPYC cores, 125 GiB and Linux 6.18. Its disk read 3.4, 2.2 and 2.8 GB/s, and 4 KiB in 103 to 113 µs; a round trip took 86 to 105 µs. The cores waited at most 1.8 s for their host in a run.

    bin/tidelab bench lone unseen peers --runtimes node --train 1 --wakes 160 --time-limit 25s --seed $seed    # 410101 to 410103

Eight stacks had their true sizes and 15 s of idling. Only the count is cut, and the training from two wakes to one. Shared programs were warm.

**The work is not the same.** CRIU, driven by a script that is not in this repository, restores one Node process with 1 GB of heap and no servers, over a Unix socket, from an evicted image taken after 30 s of idling. Its request hashes 300 random objects.
`unseen` is the nearest: 200 new fixed records and 300 drawn ones, with a key, a row and a commit, through a node's proxy. `lone` has 200 records that the stack has read before, and 32 drawn ones.

| In ms | Count | Each run's p50 | Each run's slowest | Pooled p50 | CPU | MB read |
|---|---|---|---|---|---|---|
| `lone` | 17, 19, 17 | 74, 73, 72 | 99, 116, 91 | 73 | 180, 162, 192 | 18, 21, 22 |
| `unseen` | 14 each | 193, 202, 208 | 271, 242, 241 | 202 | 399, 418, 417 | 41, 41, 48 |
| `lone` with whole images | 8 each | 427, 513, 580 | 470, 558, 596 | 513 | 1,232, 1,397, 1,527 | 1,273, 1,255, 1,267 |
| `lone` with no images: a boot | 8 each | 2,456, 2,522, 2,843 | 2,592, 3,165, 3,306 | 2,522 | 5,102, 5,406, 6,277 | 9 |
| CRIU, lazy | 8 each | 386, 347, 400 | 473, 398, 436 | 382 | 341, 308, 337 | |
| CRIU, eager | 8 each | 758, 677, 754 | 1,001, 758, 831 | 728 | 754, 671, 754 | |
| CRIU, eager, from the page cache | 8 each | 728, 696, 762 | 853, 781, 863 | | 695, 669, 724 | |
| A boot of CRIU's process | 8 each | 1,853, 1,987, 2,240 | 1,996, 2,395, 2,319 | 1,996 | 2,636, 2,921, 3,089 | |

No request missed and no answer was wrong. These counts give no p99. By the slowest waits, lazy CRIU takes 4.1 times as long as `lone` and 1.7 times as long as `unseen`. Its second request took another 161 to 175 ms.

The mean `lone` wake spends 26 to 32 ms `running`, 20 in the app's faults, 8 in `rebuild`, 7 in `pages` and 5 in the servers' faults. The slowest tenth differs mostly in `running`, at about 40. `lone`'s goal of 30 ms is missed.
The [47 ms of `2d196383`](figures-of-bd82166c.md#peers) had half the sizes and no idling, so its pools' connections were open. The two cannot be compared.
