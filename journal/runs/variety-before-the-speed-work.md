# Where `variety`'s time goes, before the speed work

Topic: Tests and measurements. With full-size heaps the slowest tenth takes 389 ms, about twice its limit, and 987 when each core is taken a quarter of the time. Redmine's whole load and the faults of a forked Ruby make most of it. The fixes since `3674944e` cost no time that shows on a calm host. Stands: yes.

`3674944e` ("old") and `d3c6dbd9` ("new") ran in turn, old first, three times each. None was dropped. The new `tidelab` drove both, with the seeds 660101 to 660103. Times are in ms.

    bin/tidelab bench variety --idle 11s --follow 6s --long-rest 0s --wakes 100 --floor 1 --seed $seed --binary $tidewell

A run deploys 25 stacks of 13 apps, and blows four storms. Heaps, databases and storms have their full size. **It is shorter than the true form:** stacks idle for 11 s, not 15, none rests for minutes, and traffic follows a wake for 6 s, not 10. 150 wakes give no p99.

The virtual machine had 32 AMD EPYC cores and nothing else to do. Each of three nodes had 8 cores. Their one disk read 2.6 to 3.0 GB/s, and 4 KiB in 90 to 123 µs. Shared programs were warm. Real steal was at most 0.6 s in a storm.

**Steal was emulated** in half of the storms: the second and fourth of the first pair, the first and third of the second, and the second and third of the last. A real-time thread took each of the nodes' cores a quarter of the time, in bursts of 2 to 20 ms that the scheduler could not go around. It delays no interrupt.

## The waits

No wake or next request was refused, failed or wrong. "Late" is over 500 ms.

| Runs 1, 2, 3; **pooled** | Old, calm | New, calm | Old, with steal | New, with steal |
|---|---|---|---|---|
| 50 wakes: p50 | 135, 122, 122; **129** | 143, 114, 124; **129** | 252, 273, 223; **246** | 225, 229, 217; **228** |
| p90 | 315, 275, 313; **315** | 348, 256, 339; **307** | 461, 555, 508; **539** | 461, 575, 459; **523** |
| Mean of the slowest tenth | 448, 381, 356; **395** | 420, 334, 383; **389** | 565, 923, 904; **802** | 560, 1,361, 1,003; **987** |
| Slowest | 580, 449, 403 | 533, 418, 467 | 636, 1,664, 1,286 | 682, 3,472, 2,116 |
| Late | 2, 0, 0 | 1, 0, 0 | 4, 8, 7 | 4, 8, 5 |
| About 1,200 next requests: p99 | 136, 216, 150; **177** | 142, 207, 242; **198** | 327, 378, 3,838; **3,417** | 302, 350, 4,528; **3,012** |
| Slowest | 524, 796, 791 | 447, 728, 809 | 1,576, 1,579, 4,135 | 1,042, 1,969, 5,594 |
| Late | 2, 1, 2 | 0, 2, 5 | 4, 8, 131 | 7, 4, 140 |
| The first storm again, awake: p50 | 14, –, 14 | 12, –, 14 | –, 41, – | –, 35, – |
| Its slowest tenth | 201, –, 117 | 170, –, 127 | –, 334, – | –, 273, – |
| Its next requests: p99 | 182, –, 115 | 145, –, 126 | –, 179, – | –, 183, – |
| A wake with its traffic: CPU | 1,319 | 1,355 | 1,783 | 1,815 |
| MB read | 152 | 169 | 191 | 214 |

The new code read 12% more. It also woke 65 of its 300 on standbys, against 52.

## The path, beside the limit

These are the new code's means. "First" is a stack's first wake after its deploy. With steal only one storm had those, so their slowest tenth is three wakes.

| | Calm: first | Its slowest tenth | Later | Its slowest tenth | Steal: first | Its slowest tenth | Later | Its slowest tenth |
|---|---|---|---|---|---|---|---|---|
| Wakes | 44 | 5 | 106 | 11 | 22 | 3 | 128 | 13 |
| `route`, `claim` | 4 | 5 | 4 | 4 | 12 | 8 | 9 | 13 |
| `queue`, `rebuild` | 26 | 70 | 27 | 48 | 47 | 51 | 44 | 100 |
| `pages` | 54 | 151 | 46 | 98 | 77 | 202 | 56 | 126 |
| `servers`, `late-servers` | 6 | 11 | 6 | 16 | 6 | 6 | 7 | 25 |
| `timers` | 14 | 15 | 10 | 36 | 35 | 62 | 19 | 55 |
| `app-faults` | 35 | 61 | 24 | 70 | 215 | 1,281 | 58 | 219 |
| `server-faults` | 9 | 15 | 4 | 10 | 19 | 35 | 6 | 14 |
| `running` | 34 | 60 | 33 | 91 | 57 | 65 | 75 | 214 |
| **The wake** | **182** | **387** | **154** | **373** | **468** | **1,711** | **274** | **766** |
| Faults on the disk | 237 | 321 | 134 | 368 | 675 | 3,673 | 215 | 755 |
| MB by the answer | 94 | 139 | 102 | 190 | 123 | 372 | 101 | 227 |
| The same requests awake | 25 | 49 | 27 | 84 | 29 | 18 | 31 | 111 |
| **The limit** | **97** | **145** | **95** | **210** | **165** | **583** | **105** | **282** |
| The wake over its limit | 1.9 | 2.7 | 1.6 | 1.8 | 2.8 | 2.9 | 2.6 | 2.7 |
| The old code's wake | 170 | 357 | 156 | 404 | 404 | 1,035 | 280 | 723 |

**The limit** of a wake is the time of the same kind of request awake and calm, 15 ms to claim and rebuild, its bytes at the disk's bandwidth, and its faults in a row at the disk's latency.
It takes the bytes and faults as needed, so a better prediction could go below it. It leaves steal out, which alone would add a third to the work on a core.

| All 150: p50, p90, slowest | `route` | `rebuild` | `pages` | `servers` | `timers` | `app-faults` | `server-faults` | `running` |
|---|---|---|---|---|---|---|---|---|
| Calm | 3, 5, 17 | 13, 74, 160 | 26, 124, 305 | 0, 24, 82 | 6, 18, 178 | 0, 96, 303 | 1, 15, 56 | 19, 79, 287 |
| With steal | 7, 17, 40 | 26, 115, 325 | 35, 152, 581 | 0, 25, 102 | 9, 41, 365 | 0, 147, 3,226 | 1, 25, 103 | 44, 168, 540 |

## What the machine did meanwhile

The hot node's 8 cores and the disk were read every 40 ms, and summed over the times of its wakes. The network is the loopback, and counts as computing.

| New code | Computing | Stolen | Idle for the disk | Idle otherwise | Disk busy | MB/s | µs a read |
|---|---|---|---|---|---|---|---|
| Calm: the quickest 90% | 45% | | 6% | 49% | 54% | 986 | 375 |
| The slowest tenth | 49% | | 7% | 44% | 66% | 1,102 | 334 |
| Steal: the quickest 90% | 37% | 25% | 4% | 34% | 48% | 756 | 295 |
| The slowest tenth | 32% | 25% | 5% | 38% | 54% | 727 | 286 |

The slow wakes met about the same load as the quick ones, with half of the cores and over half of the bandwidth to spare on a calm host. So they mostly wait for their own steps, one after another.

## Why the last were last

| New code | Of the slowest 15: calm; steal | Faults; MB | It waits for |
|---|---|---|---|
| Redmine | 6; 7 | Mostly 0; 145 to 211 | Its whole load. Calm, the rebuild takes 60 to 160, then the pages 60 to 190, and then its servers up to 73. Awake it takes 56 to 135 itself, and about 300 for six requests |
| Ruby, forked over 384 MB of text | 3; 3 | 620 to 7,650; 130 to 750 | Faults: 100 to 200 calm, and up to 3,226 with steal |
| Node with 768 MB; Go with 384 MB of objects | 2; 3 | 900 to 3,300; 44 to 316 | Faults of six requests at once: 0.2 each, and up to 0.45 with steal |
| Python with 192 MB of text; Go with 96 MB of objects | 2; 1 | Up to 100; 113 to 242 | `pages`: 240 to 305, and 581 with steal, before requests of 5 to 13. The disk needs 40 to 90 for those bytes |

**The forked Ruby may have got worse.** Its two slowest wakes, both with steal, took 3,472 and 2,116, where the old code took 1,664 and 1,286 for the same requests. They read 747 and 676 MB against 379 and 208.
They alone make the new code's slowest tenth with steal worse than the old one's. In one calm pair it also read more, 255 MB against 75, and was quicker: 393 against 580. The cause was not traced.

**Late next requests have two causes.** Of the new code's 151 with steal, 134 were Redmine's, and of the old code's 143, 130. In one storm of the third pair it drew the highest rate, 26 requests a second, and a request takes it over 50 ms when it is awake and calm.
So that is probably an overloaded app, but that storm was not repeated awake. Most of the others, calm or not, were the forked Ruby's.
