# The wake's scenarios, beside `53947997`

Topic: Tests and measurements. The true `full-storm` has 3 of 126 wakes over 500 ms, against the release's 22. `sweep` and `failover` meet their targets in short forms, `small` misses 500 ms for want of processors, and `slow-disk`'s median is 0.72 of the release's where it must be 0.6. Stands: yes.

The release `53947997` ("old") and the commit that each section names ("new") ran in turn, three times each. A pair shared a fresh seed, and the new `tidelab` drove both. The old code ran first, which tends to flatter the new.
All ran on virtual machines with 32 AMD EPYC cores, 125 GiB, Linux 6.18 and one disk for three nodes. Shared programs were warm. Every run is listed, and times are in ms. No count here is enough for a p99.

    make build && bin/tidelab apps bin/apps node python go java ruby
    common="--seed $seed --binary $tidewell --apps bin/apps --dir $fresh"

## `full-storm`: missed, by 3 wakes of 126

At `35186f9b`, with the seeds 310301 to 310303. Sizes, idling and arrivals are the true ones. A run has a new crowd's first three storms, of the usual 18.

    bin/tidelab bench full-storm --floor 0 --wakes 42 $common

| | Old | New |
|---|---|---|
| 42 wakes: p50 | 185, 205, 361 | 159, 136, 184 |
| p90 | 549, 577, 740 | 374, 327, 431 |
| Slowest | 981, 1,242, 1,372 | **529**, 470, **653** |
| Over 500; over 250 | 5, 5, 12; 14, 15, 25 | **1**, 0, **2**; 13, 11, 13 |
| 333, 326 and 362 next requests: p50 | 43, 45, 47 | 25, 23, 26 |
| Slowest; over 500 | 1,063, 1,212, 1,395; 24, 10, 33 | 242, 304, 197; 0, 0, 0 |
| A wake: faults on the disk | 623, 553, 567 | 616, 498, 546 |
| Faults over 2 ms | 12.6, 10.8, 21.0 | 4.3, 4.0, 2.7 |
| CPU, with its traffic | 995, 1,184, 1,349 | 953, 1,032, 1,282 |
| MB read | 236, 244, 260 | 97, 126, 154 |
| MB resident a stack | 230, 226, 212 | 104, 123, 126 |
| s of steal in a storm | 0.01, 0.31, 0.03 | 0.04, 0.19, 0.80 |
| s that the cores waited for their host, in the whole run | 0.5, 27, 20 | 0.5, 58, 3 |
| The disk: GB/s; µs for 4 KiB | 2.9, 2.9, 2.5; 122, 104, 86 | 3.1, 3.1, 2.5; 123, 109, 90 |
| µs for a round trip | 95, 62, 88 | 60, 88, 49 |

No request missed, no answer was wrong, and every acknowledged row was there. The old code's first run shared the disk with 480 MB of other traffic a storm.
The mean wake of the new code spends half of its time in the app's faults. The three slowest of each run were all six requests at once, with 900 to 3,259 faults on the disk. One of the three late ones was not on the hot node, so a stack's own chain can be enough.

| New, slowest wake | `route` | `rebuild`, `pages` | `servers`, `timers` | `app-faults` | `server-faults` | `running` |
|---|---|---|---|---|---|---|
| 529: Node, 2 GB, on a quiet node | 3 | 21 | 42 | 327 | 42 | 93 |
| 470: Python, 1 GB | 5 | 36 | 48 | 290 | 92 | 0 |
| 653: Python, 512 MB | 2 | 16 | 7 | 440 | 39 | 150 |

[Two pairs of `b413d424`](full-storm-of-b413d424.md) had no late wake of 84, and medians of 155 and 206. These runs do not tell the two commits apart.

## `small`: missed

At `5689e1c8`, with the seeds 310101 to 310103. The true form has `--window 60s --wakes 75`. Both put six wakes in a storm's first second; here the other nine come five times closer together. Sizes and idling are the true ones.

    bin/tidelab bench small --window 12s --wakes 45 $common

| | Old | New |
|---|---|---|
| 45 wakes: p50 | 168, 189, 209 | 190, 207, 246 |
| p90 | 345, 418, 513 | 351, 465, 446 |
| Slowest | 627, 737, 638 | 478, **1,002, 569** |
| Over 500 | 3, 3, 6 | 0, **3, 2** |
| About 1,100 next requests: p99; slowest | 152, 100, 151; 337, 186, 232 | 116, 159, 119; 225, 243, 316 |
| CPU a wake, with its traffic and the client | 638, 669, 745 | 669, 684, 683 |
| MB read a wake | 130, 113, 117 | 116, 109, 104 |
| The disk: GB/s; µs for 4 KiB | 2.8, 2.6, 1.9; 89, 129, 118 | 3.2, 2.0, 1.9; 108, 116, 127 |

Nothing was refused or wrong, and no run had 0.1 s of steal. **The median is 10 to 18% worse than the release's in every pair.**
Each run's slowest wake was six requests at once, while 1.8 to 2.0 of the two cores were busy and something waited for one 80 to 90% of the time. So every step is stretched:

| New, slowest wake | `route` | `claim`, or `rebuild` and `pages` | `servers`, `timers` | `app-faults` | `server-faults` | `running` |
|---|---|---|---|---|---|---|
| 478 | 49 | 113 | 8 | 119 | 23 | 167 |
| 1,002 | 30 | 199 | 171 | 182 | 52 | 368 |
| 569 | 15 | 77 | 59 | 156 | 21 | 241 |

## `failover`: met, in a short form

At `5af1d8a8`, with the seeds 310201 to 310203. The crowd has its true sizes: 8 full-size stacks and 38 light ones. It did not idle or train, and its storms are half as long.

    timeout -s INT 130 bin/tidelab bench failover --train 0 --idle 0s --window 6s --follow 2s --wakes 92 $common

**The time limit ended every run,** four of them before their second storm, so the acknowledged rows were not audited. What took the time between the storms was not recorded.

| The dead node's stacks | Old | New | Must |
|---|---|---|---|
| Sleeping: count | 28, 37, 27 | 55, 25, 27 | |
| p50 | 121, 200, 132 | 125, 170, 155 | |
| p90 | 381, 389, 488 | 462, 263, 424 | |
| Slowest | 519, 511, 585 | 700, 282, 578 | 1,000 |
| Over 500 | 2, 1, 2 | 4, 0, 2 | |
| Awake: count | 6, 17, 8 | 14, 11, 8 | |
| Slowest, since the death | 3,704, 3 failed, 2,793 | 3,513, 4,018, 2,816 | 10,000 |
| Being saved, 4 to 7 a run: slowest | 1,679, 5,571, 2,886 | 1,529, **5,578**, 1,816 | |
| Steal, in s, with the `sweep` that followed | 1.9, 0.8, 0.7 | 0.6, 1.1, 0.7 | |

The new code missed no request. The wake of 700 ms, a Python heap of 1 GB, spent 124 finding its home, 340 on its working set and 92 in faults. That of 578 spent 448 in faults.
With one seed, a stack that was being saved took 5.6 s in both versions. Its trace was not kept.

## `sweep`: met, in a short form

The same commit, seeds and machine. The five heaps have their true 1 GB, but did not idle, and each was read once and collected once in a run.

    bin/tidelab bench sweep --idle 0s --rest 300ms --wakes 30 $common

| | Old | New | Must |
|---|---|---|---|
| 10 sweeps: the wait beyond awake over the streaming time, median | 1.23, 1.35, 0.93 | 1.23, 0.94, 1.01 | |
| Worst | 2.34, 1.83, 1.29 | 1.76, 1.68, 1.61 | 2 |
| Their waits: p50 | 734, 772, 730 | 660, 633, 722 | |
| Slowest | 1,634, 1,770, 1,585 | 1,591, 1,570, 1,644 | |
| 20 wakes between: p50; slowest | 83, 88, 76; 194, 303, 247 | 68, 77, 73; 194, 211, 197 | |
| The disk, in GB/s | 2.9, 2.5, 1.9 | 2.8, 2.3, 2.2 | |

No request missed. The new code's worst ratio is Java's collection in each run, and Ruby's is next. The goal of 1.2 is missed by 13 of the 30 sweeps.

## `slow-disk`: missed, in a short form

At `73e7372a`, with the seeds 310401 to 310403, in the form of [its design's runs](../design/capped-disks.md): 19 stacks, three of them with half the full heap, in two storms of 3 s.

    bin/tidelab bench slow-disk --stacks 3 --heap-mb 512 --db-mb 32 --cache-mb 16 --idle 0s --rest 200ms --hot-wakes 16 --wakes 38 --train 0 --window 3s --follow 1s $common

| | Old | New |
|---|---|---|
| 38 wakes: p50 | 549, 504, 503 | 363, 181, 431 |
| … over the old one's, which must be 0.6 | | **0.66**, 0.36, **0.86** |
| p90 | 2,462, 1,330, 1,139 | 953, 524, 860 |
| Slowest | Refused, refused, 1,376 | 2,166, 1,152, 922 |
| Over 500, with the refused; refused | 21, 20, 20; 3, 1, 0 | 14, 4, 18; 0, 0, 0 |
| 169, 160 and 147 next requests: over 500; refused | 54, 56, 27; 16, 32, 3 | 30, 25, 15; 0, **8**, 0 |
| MB read a wake | 48, 54, 51 | 47, 50, 34 |
| The mean wake | 735, 553, 638 | 442, 235, 434 |
| … in `app-faults` | 254, 164, 221 | 179, 83, 161 |
| … in `server-faults` | 153, 114, 102 | 88, 44, 93 |
| … in `timers` | 128, 121, 136 | 72, 23, 44 |
| … in `pages` | 86, 72, 94 | 37, 46, 67 |

No answer was wrong, and a storm had at most 0.02 s of steal. Faults are about 60% of the new code's mean wake. The traces of its slowest wakes and of its 8 refusals were not kept.

## `lone` and `burst`: met at the median, in a short form

At `73e7372a`, with the seeds 310501 to 310503. Three stacks have a quarter of the full heap, the rest of a burst are light, and none idles.

    bin/tidelab bench lone burst --burst 16 --stacks 3 --heap-mb 256 --db-mb 16 --cache-mb 16 --idle 0s --rest 200ms --train 1 --wakes 32 $common

| | Old | New |
|---|---|---|
| `lone`, 32 wakes: p50 | 61, 57, 51 | 49, 52, 47 |
| p90; slowest | 69, 68, 61; 268, 83, 64 | 62, 71, 52; 96, 193, 54 |
| Mean wait in `timers` | 11, 12, 11 | 5, 6, 6 |
| Two bursts of 16: p50 | 174, 164, 161 | 146, 127, 148 |
| p90; slowest | 275, 236, 240; 350, 311, 270 | 245, 269, 218; 273, 275, 256 |

No request missed, and the cores waited under a second for their host in each run. The limit is 1.1 times the release's. The second pair exceeds it in `burst`'s p90 and `lone`'s slowest wake. `lone`'s goal of 30 ms is missed.

## Not run

`mixed-storm`, `variety`, `peers` and CRIU, `overload`, `far`, `awake`, `cycle`, `cold` and `sleep` have no section here.
