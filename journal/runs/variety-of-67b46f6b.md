# Where `variety`'s time goes at `67b46f6b`

Topic: Tests and measurements. The slowest tenth takes 0.80 of `3674944e`'s time on a calm host and 1.16 with steal, so the aim of 0.7 is missed. Next requests keep under 500 ms at p99 when calm, and not with steal. Stands: yes.

`3674944e` ("old") and `67b46f6b` ("new") ran in turn, old first, three times each. None was dropped. The new `tidelab` drove both, with the seeds 660201 to 660203. Times are in ms.

    bin/tidelab bench variety --idle 11s --follow 6s --long-rest 0s --wakes 100 --floor 1 --seed $seed --binary $tidewell

Heaps, databases and storms have their full size. **It is shorter than the true form:** stacks idle for 11 s, not 15, none rests for minutes, and traffic follows a wake for 6 s, not 10. 150 wakes give no p99.
The kind of machine, the emulated steal and the limit are those of [the run before the speed work](variety-before-the-speed-work.md). The seeds differ, so compare old with new, and not page with page.
The disk read 2.6 to 2.9 GB/s, and 4 KiB in 90 to 118 µs. In the old code's first run it read only 2.1 GB/s, which favours the new code. Real steal was at most 0.3 s in a storm.

## The verdict

| Aim | Calm | With steal |
|---|---|---|
| The slowest tenth at most 0.7 of the old code's | **Missed: 0.80.** By pair 0.67, 1.04, 0.75 | **Missed: 1.16.** By pair 1.48, 1.01, 0.88 |
| Next requests under 500 at p99 | Met: 144 | **Missed: 1,100**, where the old code met it. By run 1,299, 275, 376 |
| None refused | Met | Met |

## The waits

No wake or next request was refused, failed or wrong. "Late" is over 500 ms.

| Runs 1, 2, 3; **pooled** | Old, calm | New, calm | Old, with steal | New, with steal |
|---|---|---|---|---|
| 50 wakes: p50 | 132, 122, 165; **135** | 129, 125, 114; **118** | 266, 232, 226; **239** | 255, 216, 196; **220** |
| p90 | 309, 270, 416; **351** | 369, 283, 276; **336** | 672, 415, 488; **548** | 642, 435, 385; **541** |
| Mean of the slowest tenth | 665, 489, 663; **614** | 444, 511, 498; **489** | 876, 554, 739; **748** | 1,297, 558, 650; **870** |
| Slowest | 1,288, 707, 898 | 590, 758, 613 | 1,059, 725, 972 | 2,505, 642, 881 |
| Late | 3, 2, 5 | 1, 2, 3 | 9, 3, 5 | 12, 4, 4 |
| Six requests at once, p50: first wakes; later | **192; 226** | **129; 186** | | |
| About 1,200 next requests: p99 | 203, 136, 213; **191** | 160, 147, 128; **144** | 433, 282, 466; **416** | 1,299, 275, 376; **1,100** |
| Slowest | 972, 701, 1,246 | 589, 398, 177 | 609, 1,363, 1,725 | 1,870, 560, 944 |
| Late | 5, 2, 9 | 1, 0, 0 | 3, 6, 9 | 129, 1, 5 |
| The first storm again, awake: p50 | 13, –, 17 | 13, –, 18 | –, 50, – | –, 44, – |
| Its slowest tenth | 272, –, 192 | 249, –, 218 | –, 195, – | –, 183, – |
| Its next requests: p99 | 99, –, 127 | 125, –, 170 | –, 263, – | –, 228, – |
| A wake with its traffic: CPU | 1,413 | 1,328 | 1,811 | 1,661 |
| MB read | 197 | 137 | 183 | 136 |

The new code woke 13 of its 300 on standbys, against 52.

## The path, beside the limit

These are the new code's means. "First" is a stack's first wake after its deploy. For Redmine and Gitea the table books some time under the servers that is really `running`.

| | Calm: first | Its slowest tenth | Later | Its slowest tenth | Steal: first | Its slowest tenth | Later | Its slowest tenth |
|---|---|---|---|---|---|---|---|---|
| Wakes | 44 | 5 | 106 | 11 | 22 | 3 | 128 | 13 |
| `route`, `claim` | 5 | 3 | 4 | 4 | 10 | 8 | 10 | 13 |
| `queue`, `rebuild` | 26 | 51 | 29 | 78 | 40 | 131 | 49 | 132 |
| `pages` | 18 | 32 | 31 | 68 | 41 | 115 | 46 | 120 |
| `servers`, `late-servers` | 8 | 28 | 5 | 15 | 8 | 19 | 10 | 32 |
| `timers` | 16 | 31 | 9 | 12 | 20 | 15 | 19 | 66 |
| `app-faults` | 25 | 66 | 34 | 57 | 41 | 0 | 76 | 293 |
| `server-faults` | 5 | 6 | 4 | 12 | 11 | 1 | 7 | 9 |
| `running` | 31 | 101 | 60 | 279 | 96 | 215 | 78 | 251 |
| **The wake** | **134** | **318** | **176** | **526** | **267** | **504** | **295** | **916** |
| Faults on the disk | 166 | 414 | 168 | 293 | 149 | 0 | 248 | 902 |
| MB by the answer | 86 | 130 | 99 | 189 | 88 | 117 | 96 | 200 |
| The same requests awake | 28 | 122 | 48 | 261 | 27 | 86 | 36 | 150 |
| **The limit** | **90** | **223** | **118** | **376** | **96** | **148** | **111** | **325** |
| The wake over its limit | 1.5 | 1.4 | 1.5 | 1.4 | 2.8 | 3.4 | 2.7 | 2.8 |
| The old code's wake | 195 | 575 | 190 | 600 | 276 | 499 | 286 | 775 |
| Its `pages` | 46 | 125 | 50 | 154 | 59 | 57 | 63 | 174 |

**The limit** of a wake is the time of the same kind of request awake and calm, 15 ms to claim and rebuild, its bytes at the disk's bandwidth, and its faults in a row at the disk's latency. It takes the bytes and faults as needed, and leaves steal out.

| All 150: p50, p90, slowest | `route` | `rebuild` | `pages` | `servers` | `timers` | `app-faults` | `server-faults` | `running` |
|---|---|---|---|---|---|---|---|---|
| Calm | 3, 5, 10 | 16, 81, 147 | 16, 69, 125 | 0, 19, 77 | 7, 20, 119 | 0, 84, 487 | 1, 11, 57 | 23, 120, 580 |
| With steal | 6, 16, 51 | 26, 123, 264 | 28, 107, 300 | 0, 29, 151 | 9, 44, 225 | 0, 183, 1,594 | 2, 21, 85 | 51, 154, 753 |

## What the machine did meanwhile

The hot node's 8 cores and the disk were read every 40 ms, and summed over the times of its wakes. The network is the loopback, and counts as computing.

| New code | Computing (old code) | Stolen | Idle for the disk | Idle otherwise | Disk busy | MB/s | µs a read |
|---|---|---|---|---|---|---|---|
| Calm: the quickest 90% | 54% (46%) | | 6% | 40% | 51% | 857 | 370 |
| The slowest tenth | 58% (46%) | | 6% | 36% | 52% | 872 | 367 |
| Steal: the quickest 90% | 50% (38%) | 25% | 4% | 21% | 47% | 694 | 309 |
| The slowest tenth | 62% (50%) | 24% | 2% | 12% | 45% | 559 | 236 |

The hot node is busier than with the old code. With steal its slowest wakes find few idle cores.

## Why the last were last

| New code | Of the slowest 15: calm; steal | It waits for |
|---|---|---|
| Redmine | 10; 7 | Calm: 75 to 110 of rebuild, 55 to 110 of pages, and then itself. Six requests take it 290 to 480 awake |
| Ruby, forked over 384 MB of text | 3; 3 | Faults: up to 487 calm, and 1,594 with steal |
| Ruby with 192 MB of objects | 1; 1 | Faults and running: 142 and 200 calm, 511 and 753 with steal |
| Node or Go with 768 MB; Java with 384 | 1; 3 | 1,100 to 2,200 faults of six requests at once: 200 calm, and up to 575 with steal |
| Ruby, forked over 24 MB | 0; 1 | Not recorded |

Six requests at once make 12 of the calm 15, and 10 of those with steal. For later wakes on a calm host, half of the slowest tenth's time is what the same requests take awake.

**One run decides the result with steal.** In the new code's first run 126 of Gitea's next requests were late, against one in the old code's run with the same seed. That run also had the two slowest wakes, 2,505 and 1,478.
During its slowest wakes the hot node computed 68% of the time and lost 24% to steal, where the old code's computed 56%. It woke 4 stacks on standbys in those two storms, against 11.
So the new code may keep too much on a node that is short of cores. That is a guess: the cause was not traced, and the run was not repeated.

## One guess, tried

[The door's new rule](../design/door-beside-loads.md) had also taken apps that are being loaded out of a node's forecast for a wake. The commit "Count apps that are being loaded in a wake's delay" puts them back, and the next one reverts it.
One crowd on another 32-core machine met three storms with steal in each run, in the order with, without, without, with, with, without. The last two pairs had the seed 660201.

| Each pair | Without it | With it |
|---|---|---|
| Of 75 wakes: on standbys | 7, 13, 7 | 9, 9, 11 |
| Their slowest tenth | 658, 1,404, 760 | 523, 767, 754 |
| Next requests: p99 | 406, 4,367, 369 | 277, 885, 745 |
| … late ones of Gitea | 0, 116, 0 | 0, 0, 0 |

No more wakes moved, so the guess about standbys is wrong, or the cause lies elsewhere. **Gitea's collapse is real, though:** it came again in one of four runs with that seed. What its requests wait for is still not known.
