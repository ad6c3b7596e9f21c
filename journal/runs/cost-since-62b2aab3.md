# What the fixes since `62b2aab3` cost a storm

Topic: Tests and measurements. A wake's median has risen by about 17 ms, and its p99 is within the runs' spread. All 3,312 wakes gave the right answer.

    bin/tidelab bench mixed-storm --quick --wakes 184 --floor 0 --seed $RANDOM

Each pair of versions ran alternately, on an otherwise idle machine with 32 cores. Each run had new data.

| ms | `62b2aab3` | `20d3b99b` | `62b2aab3` again | `6edf81da` | `62b2aab3` again | `deb4cc33` |
|---|---|---|---|---|---|---|
| p50 | 73.7, 66.8, 64.4 | 73.0, 71.9, 65.3 | 73.9, 65.5, 66.9 | 69.8, 70.8, 79.9 | 59.0, 70.8, 69.0 | 73.2, 92.1, 86.0 |
| p90 | 140, 144, 144 | 132, 166, 147 | 178, 133, 168 | 131, 153, 162 | 112, 150, 128 | 157, 160, 189 |
| p99 | 414, 582, 412 | 458, 451, 341 | 609, 338, 473 | 244, 373, 506 | 318, 552, 387 | 246, 349, 462 |
| Slowest | 670, 951, 457 | 627, 1,144, 482 | 1,675, 472, 538 | 724, 724, 661 | 366, 746, 418 | 378, 357, 576 |

One phase is new, the wait for due timers' queries. It took 3 ms at p50 and up to 45 at p99.
At `deb4cc33` every run's median was above all of the release's. The rise is spread over the phases, and we did not trace it. The likely causes are that a wake now waits for all large workers, for a parked database, and to set each `usleep`'s end.
In one of those runs the requests after the wakes had a p99 of 675 ms; the other five had 92 to 210.

## Awake apps and redeploys

    bin/tidelab bench awake --runtimes node --heap-mb 64 --db-mb 20 --cache-mb 8 --follow 1s --idle 0s --seed $RANDOM

Each run then made three redeploys of a Node app, with one line changed. Its one package has 3,000 files, and comes from a tarball in its folder.

| | `62b2aab3` | `b1a724cb` |
|---|---|---|
| Requests of 1 client, against the plain programs' rate | 0.53, 0.61, 0.62 | 0.58, 0.60, 0.65 |
| Of 32 clients | 0.81, 0.78, 0.64 | 0.75, 0.75, 0.73 |
| TPC-B with 8 clients | 0.79, 0.91, 0.78 | 0.79, 0.77, 0.90 |
| A redeploy | 0.95 to 1.18 s | 2.38 to 2.83 s |

A redeploy now installs its packages anew. Builds of Rails, pnpm and cgo, which keep fewer caches, and a site's checks of its blocks were not timed.
