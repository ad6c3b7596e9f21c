# What the fixes since `62b2aab3` cost a storm

Topic: Tests and measurements. A wake's median rose by about 5 ms, which is within the runs' spread. All 1,104 wakes gave the right answer.

    bin/tidelab bench mixed-storm --quick --wakes 184 --floor 0 --seed $RANDOM

The two versions ran alternately, on an otherwise idle machine with 32 cores. Each run had new data.

| ms | `62b2aab3` | `20d3b99b` |
|---|---|---|
| p50 | 73.7, 66.8, 64.4 | 73.0, 71.9, 65.3 |
| p90 | 140, 144, 144 | 132, 166, 147 |
| p99 | 414, 582, 412 | 458, 451, 341 |
| Slowest | 670, 951, 457 | 627, 1,144, 482 |

One phase is new, the wait for due timers' queries. It took 3 ms at p50 and up to 20 at p99.
An awake app's rate, a redeploy that now installs its packages anew, and a site's checks of its blocks were not timed.
