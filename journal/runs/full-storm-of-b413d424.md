# `full-storm` with skeletons side by side, a spinning pager and paced bulk work

Topic: Tests and measurements. No wake of 84 took over 500 ms, against 11 at `53947997`. That is two pairs, and too few for a p99.

The two ran in turn on a virtual machine with 32 AMD EPYC cores, Linux 6.18 and one disk for three nodes, with seeds 210501 and 210502. The new code ran first, which tends to cost it. In the first pair it met a faster disk. A third pair did not fit the time.

    bin/tidelab bench full-storm --floor 0 --wakes 42 --seed $seed

| ms | `53947997` | `b413d424` |
|---|---|---|
| p50 | 249, 204 | 155, 206 |
| p90 | 542, 550 | 365, 400 |
| Slowest | 1,173, 1,054 | 479, 489 |
| Over 500; over 250, of 42 | 6, 5; 21, 20 | 0, 0; 8, 17 |
| Next requests, of 313 and 394: slowest; over 500 | 584, 1,579; 5, 50 | 347, 527; 0, 1 |
| Processor time a wake | 1,164, 1,194 | 994, 1,079 |
| MB read a wake | 281, 312 | 104, 116 |
| The disk: GB/s; µs for 4 KiB | 2.3, 2.4; 117, 117 | 3.2, 2.3; 80, 109 |

No request was missed, and no answer was wrong. The slowest tenth spent 181 and 237 ms in the app's faults, 97 and 87 running, and 46 and 64 on their working sets. Five of the six slowest were six requests at once on the hot node.

The true `mixed-storm` ran only before this work, in one pair: `9a43125f` had a p99 of 506 ms over 368 wakes, and `53947997` of 427.
