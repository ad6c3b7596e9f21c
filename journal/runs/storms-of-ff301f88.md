# Three quick storms of `ff301f88`, beside `193cba1`

Topic: Tests and measurements. The quick mixed storm's p99 is 344 ms against 486; large heaps still miss 500 ms, and their slowest next requests got worse. Stands: yes; figures-of-bd82166c has the full-size runs.

`193cba1` ("old") and `ff301f88` ("new") ran in turn, old first, three times each, both driven by the new `tidelab`. Each pair shared a fresh seed: 47101, 47102 and 47103.
Since [the last such runs](storms-beside-193cba1.md), the new code has gained [the choice of whole loads](../design/choosing-whole-loads.md) and [the skeleton](../design/skeleton.md). They are not timed apart here.

    bin/tidelab apps /var/tmp/apps
    common="--floor 0 --seed $seed --apps /var/tmp/apps --binary $tidewell"
    bin/tidelab bench full-storm --quick --wakes 21 $common
    bin/tidelab bench mixed-storm --quick --wakes 368 $common
    bin/tidelab bench variety --quick --wakes 26 --long-rest 0s $common

Three nodes had 8 cores each of a 32-core machine with 125 GiB and Linux 6.18. Its disk read 2.2 to 2.7 GB/s, and 4 KiB in 95 to 190 µs; a round trip took 66 to 110 µs.
Its cores waited for their host for 57, 5.4 and 1.6 s in the old runs, and 1.2, 29 and 0.6 s in the new. So each side had one noisy run, and both are kept.

**These are not the target's runs, which have not been made.** Those need full sizes and 15 s of idling. Here only `variety` idled, for 3 s.
This `mixed-storm` wakes a crowd of 46 eight times, with three large stacks of half the heap in place of eight. This `full-storm` wakes six stacks on the hot node, not twelve.
This `variety` has heaps of a third of the size, and **only two pairs**: there was no time for the third.

No wake and no later request was refused, failed, wrong or a cold start, on either side, and every acknowledged row was there. Every run is listed, in ms.
A "slowest tenth" is of the wakes that have a timed path, which a few lack.

| | Old | New | Pooled, old | Pooled, new |
|---|---|---|---|---|
| **`mixed-storm`**, 368 wakes a run: p50 | 113, 99, 101 | 68, 90, 61 | 103 | 73 |
| p90 | 256, 208, 202 | 126, 174, 111 | 221 | 138 |
| Fourth slowest; pooled, the p99 of 1,104 | 611, 428, 453 | 277, 412, 242 | 486 | **344** |
| Mean of the slowest tenth | 373, 289, 291 | 188, 256, 156 | | |
| Slowest | 685, 596, 668 | 575, 444, 386 | 685 | 575 |
| Wakes over 500 ms | 6, 2, 2 | 1, 0, 0 | 10 | 1 |
| Slowest next request; pooled, the p99 of 4,422 | 369, 211, 383 | 178, 359, 233 | 151 | 110 |
| Faults on the disk, a wake | 124, 123, 126 | 45, 56, 42 | | |
| CPU a wake | 380, 348, 383 | 339, 384, 303 | | |
| MB read a wake | 57, 55, 56 | 63, 59, 62 | | |
| MB resident a stack | 40, 40, 41 | 86, 83, 88 | | |
| **`full-storm`**, 21 wakes a run: p50 | 147, 189, 236 | 118, 177, 168 | 189 | 163 |
| p90 | 525, 454, 569 | 393, 435, 233 | 532 | 393 |
| Mean of the slowest tenth | 705, 555, 778 | 473, 648, 353 | | |
| Slowest | 839, 678, 986 | 599, 881, 569 | 986 | 881 |
| Wakes over 500 ms | 3, 2, 3 | 1, 2, 1 | 8 | 4 |
| 300 next requests: p50; p90; how many over 500 ms | | | 54; 282; 13 | 38; 180; 8 |
| Slowest next request | 717, 1,120, 870 | 1,964, 2,827, 476 | 1,120 | **2,827** |
| Faults on the disk, a wake | 487, 441, 520 | 534, 581, 571 | | |
| CPU a wake | 921, 1,138, 1,216 | 1,050, 1,103, 954 | | |
| MB read a wake | 304, 430, 318 | 122, 159, 202 | | |
| MB resident a stack | 108, 208, 151 | 124, 164, 206 | | |
| **`variety`**, 26 wakes a run: p50 | 168, 162 | 108, 123 | 168 | 123 |
| p90 | 368, 368 | 279, 347 | 368 | 279 |
| Mean of the slowest tenth | 403, 503 | 281, 405 | | |
| Slowest | 453, 713 | 284, 460 | 713 | 460 |
| Slower of two more wakes, before the storm | 254, 97 | 267, 98 | | |
| Slowest of about 200 next requests | 419, 723 | 178, 395 | 723 | 395 |
| Faults on the disk, a wake | 191, 174 | 130, 135 | | |
| CPU a wake | 899, 1,041 | 755, 909 | | |
| MB read a wake | 191, 174 | 159, 139 | | |
| MB resident a stack | 181, 193 | 276, 273 | | |

- **`mixed-storm`**'s wakes are quicker in every pair, for 2.1 times the memory. Its p99 is 0.71 of the old, where the aim was half. The old code is within 500 ms in this form too, so it does not show that the target is met.
- **`full-storm`** is quicker at p50 and p90 in every pair, but every run had a wake over 500 ms, and the new code's noisy run has a worse tail than its pair.
  **Its slowest next request is 2.5 to 2.7 times the old in two pairs of three,** one of them on a quiet host. In the second run at least five took over 2.6 s.
  Their phases were not kept. A collection that reads a whole heap is a guess.
- **`variety`** is quicker in both pairs, for 1.5 times the memory.

## What the new code's slowest wakes wait for

The main steps of the slowest tenth's mean critical path, in ms, in each run.

| | `rebuild` | `pages` | `timers` | `app-faults` | `server-faults` | `running` |
|---|---|---|---|---|---|---|
| `mixed-storm` | 15, 17, 17 | 19, 23, 18 | 10, 13, 10 | 79, 111, 61 | 12, 17, 8 | 39, 60, 30 |
| … the pool's slowest 1%, of 411 ms | 12 | 11 | 11 | 242 | 53 | 74 |
| `full-storm` | 4, 11, 7 | 7, 4, 4 | 21, 20, 13 | 322, 442, 272 | 40, 51, 19 | 64, 111, 31 |
| `variety` | 74, 68 | 62, 80 | 8, 21 | 78, 133 | 0, 14 | 49, 66 |
