# The true `mixed-storm`, with 1,104 wakes

Topic: Tests and measurements. The target is missed: the p99 is 3,052 ms, with a p50 of 102, and two wakes were refused. The three runs had a p99 of 638, 24,036 and 341; in the second the host took 450 s from the machine's cores. Stands: yes.

`53947997` ("old") and `0c2204c0` ("new") ran in turn, old first, which tends to flatter the new. The new `tidelab` drove both, with the seeds 410401 to 410403. Three nodes had 8 cores each and one disk, on a virtual machine with 32 AMD EPYC cores. Shared programs were warm.

    bin/tidelab bench mixed-storm --floor 0 --seed $seed --binary $tidewell    # the old code with --wakes 46

The new code ran the true form, less the storm against awake stacks: 8 full-size stacks and 38 light ones, in eight storms, with 15 s of idling. **For want of time the old code ran only each run's first storm,** so only first storms can be compared. Times are in ms.

## The new code

| | First | Second | Third | Pooled |
|---|---|---|---|---|
| 368 wakes: p50 | 96 | 95 | 113 | 102 |
| p90 | 212 | 930 | 206 | 224 |
| Fourth slowest; pooled, the p99 | **638** | **24,036** | 341 | **3,052** |
| Slowest | 877 | **2 refused**, then 24,777 | 422 | |
| Over 500, with the refused; over 250 | 9; 21 | 45; 56 | 0; 10 | 54; 87 |
| Next requests | 14,548 | 14,759 | 14,712 | 44,019 |
| p50; p99 | 9; 72 | 10; **27,461** | 10; 85 | |
| Slowest | 443 | **38 refused, 15 failed** | 2,449 | |
| Over 500, with those | 0 | 1,355 | 2 | 1,357 |
| Heaps of 512 MB, 32 wakes: p50; slowest | 105; 558 | 121; 24,036 | 143; 316 | |
| 1,024 MB, 24 | 104; 636 | 109; 3,345 | 145; 341 | |
| 2,048 MB, 8 | 165; 257 | 166; 5,315 | 148; 422 | |
| On the hot node, 320 | 96; 877 | 98; refused | 117; 422 | |
| Six at once, 112 | 129; 877 | 130; refused | 158; 422 | |
| A wake: faults on the disk; over 2 ms | 176; 3.5 | 188; 28.0 | 188; 0.5 | |
| CPU, with its traffic | 882 | 1,334 | 1,021 | |
| MB read; resident | 95; 101 | 108; 107 | 100; 101 | |
| s of steal in the mean storm | 1.97 | **56.1** | 0.69 | |
| s that the cores waited for their host | 21 | **450** | 65 | |
| The disk: GB/s; µs for 4 KiB | 2.6; 134 | 2.9; 128 | 2.1; 172 | |
| µs for a round trip | 86 | 132 | 71 | |

No answer was wrong, and every acknowledged row was there. Next requests miss their 500 ms too, by the second run.

| Waited for | `route` | `rebuild` | `pages` | `servers`, `timers` | `app-faults` | `server-faults` | `running` |
|---|---|---|---|---|---|---|---|
| First run, the slowest tenth: 366 | 8 | 17 | 46 | 15 | 176 | 41 | 62 |
| … its slowest wake: 877 | 12 | 14 | 185 | 96 | 359 | 167 | 43 |
| Second, the slowest tenth with a path: 3,617 | 95 | 88 | 242 | 193 | 2,177 | 596 | 224 |
| Third, the slowest tenth: 249 | 4 | 14 | 36 | 10 | 112 | 29 | 44 |
| … its slowest wake: 422 | 6 | 13 | 26 | 15 | 279 | 37 | 46 |

- **The second run decides the p99, and it counts.** Its median is as usual, and its late wakes are about one storm's worth, with every step stretched. That fits one storm in which the host took the processors away.
  It is not shown: the times of those wakes, the steal of each storm and the nodes' logs were not kept. Nor were the errors of the 15 failed requests. The first refusal of each series was a 503 that may be sent again. Whether the nodes made the shortage worse is not known.
- **The other two runs miss as well.** Nine of their 736 wakes were late, where 7 may be, and the eighth slowest took 554. All nine were in the first run, after its first storm. The three slowest were small heaps on the hot node, with six requests at once and only about 400 faults.

## First storms

| 46 wakes after a boot | Old | New |
|---|---|---|
| p50 | 152, 171, 243 | 130, 117, 121 |
| p90 | 490, 325, 393 | 253, 257, 210 |
| Slowest | 932, 584, 912 | 413, 318, 351 |
| Over 500 | 4, 2, 2 | 0, 0, 0 |
| s of steal | 0.14, 0.07, **19.6** | Not kept apart |
| The old code's slowest tenth; of that in `app-faults` | 673, 436, 559; 486, 247, 266 | |
| Its 1,819, 1,886 and 1,835 next requests: slowest; over 500 | 2,942, 680, 901; 17, 9, 15 | |
| Its disk: GB/s; µs for 4 KiB | 2.9, 3.0, 1.9; 159, 84, 116 | |

The old code missed no request. Its third run had a short host, so the first two pairs are the fair ones: the new median is 0.86 and 0.68 of the old.

## Not run

`full-storm` was not repeated after `35186f9b`. `overload`, `far`, `awake`, `cycle`, `cold`, `sleep`, `noise` and `idle` were not timed beside this code, and `small` [only at `5689e1c8`](scenarios-beside-53947997.md#small-missed).
