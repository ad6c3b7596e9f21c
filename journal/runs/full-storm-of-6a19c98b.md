# `full-storm` at the round's end: none of 126 wakes is late

Topic: Tests and measurements. The slowest wakes of three runs took 371, 417 and 454 ms, against the release's 1,411, 1,052 and 1,072. That is too few wakes for a p99.

`53947997` ("old") and `6a19c98b` ("new") ran in turn, three times each, with the seeds 410701 to 410703. The new `tidelab` drove both. The old code ran first, which tends to flatter the new. No run was dropped, nothing was refused, and no answer was wrong.
The machine was virtual, with 32 AMD EPYC cores and one disk for three nodes. Sizes, idling and arrivals are the true ones. A run has a new crowd's first three storms, of the usual 18.

    bin/tidelab bench full-storm --floor 0 --wakes 42 --seed $seed --binary $tidewell --apps bin/apps --dir $fresh

| In ms | Old | New |
|---|---|---|
| 42 wakes: p50 | 267, 197, 245 | 176, 134, 177 |
| p90 | 646, 530, 538 | 318, 309, 315 |
| Slowest | 1,411, 1,052, 1,072 | 371, 417, 454 |
| 12 with six requests at once: p50 | 370, 388, 398 | 245, 226, 205 |
| 337, 344 and 320 next requests: p50 | 27, 44, 32 | 27, 19, 22 |
| Slowest | 515, 982, 1,295 | 374, 188, 195 |
| A wake: faults on the disk | 587, 487, 558 | 560, 476, 483 |
| Faults over 2 ms | 6.5, 6.0, 4.5 | 1.0, 1.0, 1.0 |
| CPU, with its traffic | 1,158, 1,160, 1,092 | 1,038, 883, 881 |
| MB read, in the median storm | 282, 126, 240 | 65, 66, 66 |
| Steal in the median storm, s | 0.03, 0.46, 0.05 | 0.19, 0.02, 0.23 |

The slowest of each new run spent 187, 261 and 227 ms in the app's faults, and 64 to 110 running. In three of the nine slowest, the working set took 138 to 209 ms.

[`35186f9b`](scenarios-beside-53947997.md) had 3 late wakes of 126, read 97 to 154 MB a wake, and had 2.7 to 4.3 faults over 2 ms. Since then [faults on one page share a read](../design/threads-abreast.md), which spares needless streams. The counts fit that, but the two are no pair, and 0 against 3 could be chance.

**The target is not met by this.** It needs 1,000 wakes, and `mixed-storm` and `fleet-share` both missed it on the same day.
