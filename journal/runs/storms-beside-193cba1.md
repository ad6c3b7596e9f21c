# Three short storms, beside `193cba1`

Topic: Tests and measurements. The light and the varied storm take a quarter less at p50 and p90; the light storm's tail and the storm of large heaps are no better. Stands: yes; storms-of-ff301f88 has newer figures.

`193cba1` ("old") and `e25e3e3d` ("new") ran in turn, old first, three times each, both driven by the new `tidelab`. Each pair shared a seed that no tuning had used: 8101, 8102 and 8103.
Three nodes had 8 cores each of a quiet 32-core machine, whose cores waited for their host for 0.4 to 2.9 s in a run of three minutes.

    bin/tidelab apps /var/tmp/apps
    common="--floor 0 --seed $seed --apps /var/tmp/apps --binary $tidewell"
    bin/tidelab bench mixed-storm --quick --wakes 92 $common
    bin/tidelab bench full-storm --quick --wakes 21 $common
    bin/tidelab bench variety --quick --wakes 26 --long-rest 0s $common

**These are not the target's runs, which have not been made.** Those need 1,000 wakes each, full sizes and 15 s of idling. Here each side has 276, 63 and 78 wakes, and only `variety` idled, for 3 s.
This `full-storm` wakes six stacks on the hot node, not twelve, and this `variety` has heaps of a third of the size.

No wake and no later request was refused, failed, wrong or a cold start, on either side, and every acknowledged row was there. Every run is listed, in ms. "Pooled" is from `tidelab report`.

| | Old | New | Pooled, old | Pooled, new |
|---|---|---|---|---|
| **`mixed-storm`**, 92 wakes a run: p50 | 107, 117, 95 | 66, 98, 72 | 105 | 78 |
| p90 | 259, 240, 237 | 153, 219, 140 | 240 | 183 |
| Mean of the slowest tenth | 346, 268, 316 | 239, 350, 247 | 315 | 295 |
| Third slowest of all, in place of a p99 | | | 436 | 461 |
| Slowest | 591, 336, 436 | 450, 625, 489 | 591 | 625 |
| Slowest of 338 to 363 next requests | 231, 325, 106 | 41, 418, 94 | | |
| Faults on the disk, a wake | 161, 163, 156 | 83, 89, 78 | | |
| CPU a wake | 403, 355, 350 | 349, 350, 319 | | |
| MB read a wake | 70, 56, 68 | 65, 58, 63 | | |
| MB resident a stack | 43, 40, 48 | 78, 74, 80 | | |
| **`full-storm`**, 21 wakes a run: p50 | 164, 163, 200 | 198, 206, 158 | 164 | 191 |
| p90 | 491, 360, 434 | 420, 652, 300 | 460 | 512 |
| Mean of the slowest tenth | 844, 523, 544 | 881, 812, 383 | 706 | 827 |
| Slowest | 1,341, 717, 736 | 1,712, 1,062, 537 | 1,341 | 1,712 |
| Slowest of 82 to 85 next requests | 854, 2,304, 650 | 482, 952, 594 | | |
| Faults on the disk, a wake | 731, 461, 457 | 851, 627, 555 | | |
| … of the worst tenth | 2,772, 1,362, 1,159 | 2,908, 1,495, 1,375 | | |
| CPU a wake | 1,070, 1,159, 1,130 | 1,031, 919, 942 | | |
| MB read a wake | 302, 474, 351 | 205, 143, 233 | | |
| MB resident a stack | 139, 231, 197 | 166, 113, 216 | | |
| **`variety`**, 26 wakes a run: p50 | 150, 114, 176 | 106, 97, 133 | 150 | 112 |
| p90 | 287, 412, 361 | 226, 235, 287 | 360 | 260 |
| Mean of the slowest tenth | 380, 493, 410 | 331, 255, 295 | 451 | 306 |
| Slowest | 543, 608, 460 | 481, 270, 301 | 608 | 481 |
| Slowest of 212 to 225 next requests | 295, 243, 502 | 254, 196, 176 | | |
| Faults on the disk, a wake | 156, 181, 195 | 133, 168, 180 | | |
| CPU a wake | 832, 833, 893 | 686, 674, 671 | | |
| MB read a wake | 166, 166, 166 | 126, 145, 135 | | |
| MB resident a stack | 192, 191, 189 | 271, 293, 283 | | |

- **`mixed-storm`** is quicker at p50 and p90 in every pair. Its slowest wake is worse in two pairs of three, and one wake took over 500 ms. A stack holds 1.8 times the memory.
- **`full-storm`** is no quicker: its waits are worse in the pool, though the runs' ranges overlap. It reads less and takes less CPU, but waits for 16 to 36% more faults. Every run had a wake over 500 ms.
- **`variety`** is quicker in every pair by every wait, for 1.5 times the memory. None of its 78 wakes took 500 ms, but [a longer run](../design/storm-roofline.md) of a slightly earlier commit had one of 980 among 60.

[Lone wakes, bursts and a slow disk got slower](what-whole-loads-cost.md).

## What the new code's slowest tenth waits for

The main steps of its mean critical path, in ms, in each run.

| | `rebuild` | `pages` | `timers` | `app-faults` | `server-faults` | `running` |
|---|---|---|---|---|---|---|
| `mixed-storm` | 26, 36, 27 | 42, 119, 42 | 5, 5, 14 | 70, 76, 78 | 62, 73, 36 | 28, 23, 41 |
| `full-storm` | 7, 23, 22 | 10, 4, 6 | 23, 11, 6 | 680, 494, 247 | 26, 208, 17 | 130, 17, 70 |
| `variety` | 74, 41, 99 | 35, 19, 49 | 21, 8, 65 | 52, 74, 37 | 0, 41, 4 | 122, 44, 17 |
