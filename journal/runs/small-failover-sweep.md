# `small`, `failover` and `sweep`, beside `193cba1`

Topic: Tests and measurements. Sweeps of 256 MB take a quarter of the extra time, a failover meets its deadlines as before, and two cores gain only in the tail. Stands: yes.

`193cba1` ("old") and `0cdd2975` ("new") ran in turn on a quiet 32-core machine, three times each, with the seeds 9101 to 9103.

    common="--idle 0s --floor 0 --seed $seed --binary $tidewell"
    bin/tidelab bench small --quick --follow 2s --window 8s --wakes 30 $common
    bin/tidelab bench failover --train 0 --stacks 3 --heap-mb 256 --db-mb 32 --cache-mb 16 --window 4s --follow 1s --wakes 46 $common
    bin/tidelab bench sweep --quick --runtimes node,python-objects,go-objects --stacks 3 --rest 300ms --wakes 18 $common

These are short forms: no stack idled, and the last two have a quarter of the heap. No answer was wrong and no row was lost. The rows below had no miss; in `failover` the top of some tables was not kept.

| In ms | Old | New |
|---|---|---|
| **`small`**, 30 wakes a run: p50 | 189, 179, 143 | 162, 154, 159 |
| p90 | 374, 485, 313 | 355, 376, 293 |
| Slowest | 497, 1,289, 549 | 377, 437, 563 |
| Slowest of about 240 next requests | 205, 447, 437 | 101, 100, 88 |
| CPU a wake, with its traffic and the client | 450, 537, 509 | 423, 460, 468 |
| MB resident a stack | 63, 67, 68 | 171, 155, 153 |
| **`failover`**, 24 to 26 sleeping stacks of the dead node: p50 | 97, 131, 139 | 71, 102, 95 |
| Slowest | 308, 283, 357 | 309, 327, 246 |
| Slowest of about 10 awake ones, since the death | 1,262, 818, 1,394 | 1,194, 1,171, 1,834 |
| Slowest of 4 to 6 that were being saved | 522, 580, 520 | 603, 583, 546 |
| **`sweep`**, 6 a run: the wait beyond awake over the streaming time, median | 4.35, 3.69, 2.79 | 0.85, 0.92, 1.17 |
| Worst | 5.78, 4.40, 4.56 | 1.89, 1.57, 1.71 |
| p50 of the wakes between | 63, 61, 69 | 79, 76, 73 |

- **`small`** has traded faults for loading. Its mean wake was 15 ms of pages, 72 of the app's faults and 81 of running, and is now 82, 23 and 34. The rebuild went from 18 to 29.
- **`failover`**'s slowest sleeping stacks spend up to 180 ms finding their new home, on both sides. Its awake stacks are slower than they were in two runs of three.
- **`sweep`**'s worst case is Node's heap of random bytes in every run.

**Refusals on a starved machine.** The same `small`, with half the heap, ran once where the host stole half of the cores' time, and other work loaded the rest and the disk. The median wake took 1.4 s.
The [door](../design/pacing.md) refused 5 of 45 wakes and 31 of 400 next requests. Those in the log had been held for a second, as for a slow disk.
