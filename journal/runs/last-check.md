# The promises, checked after the last fixes

Topic: Tests and measurements. In two checks of 141 minutes together, no write was lost and no answer was wrong. A `destroy` that a fault cuts short cannot be repeated, which ended the final code's faults early.

The tester is a model that wrote none of the code, and changed neither product nor checker. The command was `scripts/check-promises DIR`. It ran on `bd82166c`, and again on `9a50e270` since one more fix had landed. No run was repeated to make it pass.

**The machine** had 32 virtual cores and Linux 7.3, and the nodes' disks were on a tmpfs. In the first check the load was 12 to 48 for 13 minutes. Other tests then took it to 143, and kept it over 100 for about seven.
Steal was under 1% in the mean. In the second there was none, and the processors were three quarters idle. The two overlapped for three minutes.

## The final code, `9a50e270`

| Run | Seed | Minutes | Steps | Requests | Acknowledged writes | Broken |
|---|---|---|---|---|---|---|
| Faults, on six nodes in three zones | 28778 | **25 of 30** | 67 faults, 3 floods, 26 drains, 285 deploys, 3 rewinds, 4 forks | 215,124 | 93,137 | **`orders`**, 7 of 255 |
| Planned steps | 28778 | 30 | 107 restarts, 39 drains, 467 moves, 363 deploys | 245,715 | 117,152 | None |
| A rolling upgrade from `193cba1` | 28778 | 4 | 15 restarts, 48 deploys | 22,842 | 12,646 | None |
| Four nodes with `--rewind-every 5s --forks`, and no full disk | 28779 | **4 of 6** | 13 faults, 44 rewinds, 44 forks | 8,970 | 5,528 | **`orders`**, 6 of 47 |

Under faults the slowest refusal took 4.85 s, and the p99 of 344 wakes between them was 155 ms. One took 4.4 s, and was not traced. The builds that lack a guard were caught, and the earlier releases' tests passed. No run had a durable cache.

- **One bug broke `orders` in both runs:** [a `destroy` was cut short](../bugs/fixed/cut-destroy-keeps-name.md), and every later one failed. Each run then ended, as it waited in vain for that app's repair. All stacks were audited.
- **A disk that was full for 14 s cost the rewound app all its points,** as [the manual says](../../docs/history.md#which-points-there-are). The driver does not expect that, and tried the same rewind 8,894 times, each of which changed nothing.
  So it made no more marks or forks, and its record grew to 1.3 GB. The last row makes up for that. The driver should give up a point that has gone.

## What is promised, and how `bd82166c` fared

[The guarantees](../../docs/guarantees.md) have each promise in full. The first six rows are the platform's five founding ones.

| Promise | Checked as | Under faults | In planned steps |
|---|---|---|---|
| An acknowledged write survives, and every later read has it | `durable`, `linearizable`, `file-order`, `backups`; with faults `full-volumes` | Kept | Kept |
| One copy of a database takes writes | `one-writer` | Kept | Kept |
| A request arrives at most once, never after a refusal, and is not dropped | `once`, `refusal`, `outcomes`, `ends` | Kept | Kept |
| A refusal comes within 5 s | `refusal-time` | **1 of 15,347 was late** | Kept |
| The cache never goes back | `cache-order` | Kept | Kept |
| A wake takes 500 ms at p99 | `wake-time` | **7 of 284 were late** | Kept: 2 of 232 |
| A stack answers within 10 s | `takeover` | Kept | Kept |
| Only a fault costs a cache or memory, and no image runs twice | `cache-kept`, `memory-kept`, `standby`, `images` | Kept | Kept |
| `mark`, `rewind` and `fork` give one whole point; a fork and its parent stay apart | `points` | Kept | Not run |
| Without a fault nothing fails | `undisturbed`, `orders`, `start-time`; with faults `detours` | Kept | Kept |
| Nor in a drain or a restart | `planned`, `restarts` | Kept | **8 of 257,344 were refused** |
| Deploys, drains, moves and names take effect | `releases`, `drains`, `moves`, `names` | Kept | Kept |
| Schedules and jobs run once, and on time | `schedule-once`, `schedule-kept`, `jobs` | Kept | Kept |
| An idle stack sleeps, and holds no image open | `let-go`; with faults `sleeps` | Kept | Kept |

The upgrade broke none. The script never tries `cache-durable`, so one more run did, and kept all but `wake-time`, with 4 late of 171:

    tidelab chaos run --seed 7575 --duration 14m --nodes 4 --disk-gib 4 --rate 60 --stacks 3 --resting 4 --fill-every 0 --calm 30s \
      --durable-redis --heap-mb 200 --db-mb 50 --faults kill,pause-in-sleep,kill-in-sleep,partition,cut-link,wipe,rollback,power-loss,power-loss-all

## The runs of `bd82166c`

| Run | Seed | Minutes | Steps | Requests | Acknowledged writes |
|---|---|---|---|---|---|
| Faults, on six nodes in three zones | 7574 | 30 | 83 faults, 3 floods, 32 drains, 331 deploys, 80 rewinds, 63 forks | 258,101 | 111,430 |
| Planned steps | 7574 | 30 | 82 restarts, 37 drains, 431 moves, 343 deploys | 242,133 | 110,062 |
| A rolling upgrade from `193cba1` | 7574 | 4 | 17 restarts, 2 drains, 49 deploys | 23,110 | 12,841 |
| Durable caches and paged heaps | 7575 | 14 | 21 faults, 12 drains, 126 deploys | 71,967 | 39,078 |

The faults were of [every kind](../design/checker.md#the-faults-of-a-local-run). Three pauses and three kills met a sleep, and a zone lost power three times. The rewound app's writes are not in these counts.

## What they broke

| Miss | Traced to | Bug |
|---|---|---|
| A 503 after 10.9 s | Its body of 10 KB took 6.3 s, and only then did the hold of 4.5 s begin, in a partition | [late-refusals](../bugs/open/late-refusals.md) |
| Seven wakes of 0.6 to 2.3 s | All beside the other tests, while tasks waited for a processor 55 to 68% of the time. In five, opening the app's volume took 0.7 to 1.5 s | [wake-target-missed](../bugs/open/wake-target-missed.md) |
| Four wakes of 0.8 to 1.4 s, with heaps of 200 MB | All were held in a drain, two on a calm machine. The app's restore took at most 0.12 s | The same |
| Eight refusals after 2.25 s, in two bursts | A starved entry halves its hold. Seven met a deploy that took 5.1 s, and one a restart | [starved-hand-over-refuses](../bugs/open/starved-hand-over-refuses.md) |
| A fork could not be destroyed. The checker does not judge that | A crash between deleting its data and freeing its name | **New:** [cut-destroy-keeps-name](../bugs/fixed/cut-destroy-keeps-name.md) |

## Planted faults

All four builds that lack a guard were caught. Eleven faults were also planted in copies of the first record of faults, and each added a violation of its promise:
a lost row, a stale read, a counter's value given out twice, an old cache value, a doubled append, a refused one that took effect, a 503 after 5.1 s, a dropped request,
a rewind that lacks a row, a fork's write in its parent, and a parent's later write in its fork.

## Earlier releases

The 14 tests that start an earlier program passed. They cover data and images of `8e5cc0a`, `c14f7b6`, `5369cf9` and `193cba1`, and the two rolling upgrades that [had failed](mid-round-check.md#earlier-releases).
Every verb and flag in `193cba1`'s help is still there. Its manual's commands were not run.

## Not checked

- Real disks: a sync on a tmpfs takes almost no time, so few faults strike inside one. Separate machines, storms and the simulation's 10,000 seeds.
- Of the new verbs, `history`, `turn`, `forks` and `restore-cluster`, and `fork` with `--at` or `--ttl`. One app alone is rewound and forked, and only its contents are judged.
- Under load: HTTP/2 and TLS, tokens, builds, restores, the archive, renewals, `recover`, real job queues, clock jumps, and a zone that stays away.
- `jobs` is lax, as all but 8 of 424 met a sleep or a fault, which extends their limit.
- A fresh clone, the package, `make test-long`, `make fuzz` and [the finds](all-finds.md) are no part of this check.
