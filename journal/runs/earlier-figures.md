# Earlier figures

Topic: Tests and measurements. Measurements of code that has since changed.

Measurements that the manual held until the code under them changed. Each names the commit that recorded it, and its command still runs.

## The proxy in overload

As of `8d02a7c`. Everything is on 4 vCPUs (AMD EPYC), so that the processors run out. These are medians of three runs, and count only the app's answers.

    APPS=node LOADS="64:/ 8000:/" taskset -c 0-3 scripts/bench-proxy 8 3
    APPS=node LOADS=1:/large taskset -c 0-3 scripts/bench-proxy 2 3

| Load on the Node app | nginx | Through the home | Through another node |
|---|---|---|---|
| 64 connections | 25,100 requests/s | 25,100 (20,900 to 25,200) | 16,400 (13,000 to 16,400) |
| 8,000 connections | 25,500 requests/s | 18,900 (18,200 to 19,600) | 10,700 (9,800 to 12,100) |
| … p99, refusals included | 2.6 s | 0.84 s | 0.93 s |
| … refused | None | 3,500 a second | 5,200 a second |
| One 64 MiB download at a time | 1.85 GiB/s | 1.91 GiB/s | 0.73 GiB/s |

A refusal takes processor time too, so the answers fall as the overload grows.

## The engine alone

As of `798d462`, and `90c5c67` for the survey. `go test -run '^$' -bench . -benchtime 30x ./internal/engine/capture` wakes one program, makes one request and puts it to sleep,
30 times. The table gives each phase's median in milliseconds, as the range over three runs, on an otherwise idle
8-vCPU AMD EPYC guest with Linux 7.3. The stub is made beforehand, programs and libraries are in the page cache, and
there is no volume or network between nodes.

| Program | Restore, with the working set | First answer | Freeze | Save, synced |
|---|---|---|---|---|
| Node, 1 GB heap | 2.8 to 2.9 | 1.6 to 1.9 | 0.6 to 0.7 | 12 to 13 |
| Redis, 100 MB | 2.2 to 2.4 | 0.4 | 0.5 to 0.6 | 4.9 to 5.3 |
| PostgreSQL, 6 processes; a new connection and an update | 6.0 to 7.1 | 5.4 to 6.1 | 1.6 to 1.8 | 18 to 21 |

`-bench Survey` surveys Node with a 1 GB heap after it has read 200 scattered records. Three runs on 4 vCPUs of a busy guest with Linux 7.3, in milliseconds:

| Clearing the marks | Pause | Wait of a request that ends the pause: median | Longest of 30 |
|---|---|---|---|
| 55 to 61 | 437 to 588 | 8 to 11 | 16 to 29 |

## Twelve programs

As of `1565cbd`, by the test in [the manual](../../docs/compatibility.md#tested-programs).

| Program | Cycles | Cold starts | Failed requests | Wake p50, ms | Wake p99, ms | Read, MB |
|---|---|---|---|---|---|---|
| Node 20: two `cluster` workers, each with a thread, a forked helper, a spawned command and `fs.watch` | 100 | 0 | 0 | 35 | 212 | 7.3 |
| Node 26, the same app | 100 | 0 | 0 | 35 | 182 | 8.7 |
| Node 20 under `npm start`, the same app | 100 | 0 | 0 | 34 | 153 | 7.7 |
| Python 3.11: gunicorn 20, two workers | 100 | 0 | 0 | 15 | 94 | 2.6 |
| Python: aiohttp and asyncpg, with a child process | 100 | 0 | 0 | 17 | 25 | 2.7 |
| Python: `multiprocessing`, and SQLite in WAL mode on `/data` | 100 | 0 | 0 | 19 | 29 | 2.4 |
| Ruby 3.1: Puma 5.6, two workers | 100 | 0 | 0 | 19 | 72 | 2.5 |
| PHP 8.2: php-fpm behind nginx | 100 | 0 | 0 | 16 | 25 | 0.9 |
| Java 17: HTTP server and JDBC | 100 | 0 | 0 | 25 | 77 | 6.1 |
| Go 1.26: `net/http` and pgx, with a child process | 100 | 0 | 0 | 13 | 22 | 0.5 |
| Redmine 5.0 under Puma, two workers | 100 | 0 | 0 | 189 | 417 | 62.1 |
| Miniflux 2.3 | 100 | 0 | 0 | 27 | 63 | 2.6 |

All twelve meet the target of 500 ms at p99. Eight meet the goal of 150 ms; Redmine and the three Node apps do not.

A wake is the client's whole wait for the first response after `tidewell sleep`, through each of three nodes in turn. With 100 wakes, p99 is
the second slowest. Read is the median of the image bytes that all parts had read by just after that response. Images are read with `O_DIRECT`;
programs and database files were in the page cache. The nodes shared an otherwise idle 32-core AMD EPYC guest with Linux 6.18 and a disk that reads 2.7 GB/s.

Most of Redmine's wait is its own work. Restoring it takes about 40 ms, and its page view takes about 115 ms with no sleep. Its very first wake,
whose request also compiles the templates, takes about 590 ms. So it has little margin on a slower machine: where that page view takes 200 ms,
p99 lies around the target. Its [working set](../design/paging-policy.md#the-working-set) is over 100 MB.

## The proxy beside nginx

`scripts/bench-proxy 2 3` runs `wrk` against an awake app through nginx, through the app's home, and through another node, in turns.
[Today's code is slower](../../docs/performance.md#todays-code) than these medians of three 2 s runs of `a16f3c1`, with all three nodes, the app and `wrk` on one guest of 8 vCPUs (AMD EPYC, Linux 6.18). Runs of
the same case differed by up to a quarter, and nginx's with one connection by more. Small responses are 1 KiB.

| App and load | nginx | Through the home | Through another node |
|---|---|---|---|
| Node, 64 connections | 34,400 requests/s | 31,100 (0.90×) | 22,100 (0.64×) |
| nginx as the app, 64 connections | 114,800 requests/s | 38,200 (0.33×) | 22,400 (0.20×) |
| Node, one connection, p50 | 0.18 ms | 0.33 ms | 0.47 ms |

## The log alone

    go test ./internal/store/group -run '^$' -bench 'Commit|Confirm|BareSync' -benchtime 1500x
    go test ./internal/stack/ledger -run '^$' -bench Cycle -benchtime 150x
    go test ./internal/store/group -run '^$' -bench 'Found|Start' -benchtime 2x

Three hosts in one process share one virtual disk, and talk over TLS on loopback. The machine has 32 AMD EPYC vCPUs and
runs nothing else. Each figure is the median of three runs: the claim's as of `2ef38ad`, the others as of `7dbf7fa`.

| Operation | p50 | p99 | Rate |
|---|---|---|---|
| A stack's claim, with its files in the page cache: load, resume and one commit | 1.6 ms | | |
| Commit of 8 KiB, one caller | 0.71 ms | 2.3 ms | 1,300/s |
| One bare write and sync of 8 KiB, for comparison | 0.20 ms | 0.34 ms | |
| Commit of 8 KiB, 16 callers | 2.8 ms | 7.0 ms | 5,200/s |
| Commit of 1 MiB, 8 callers | 31 ms | 78 ms | 250 MB/s |
| `Confirm`, one caller | 0.11 ms | 0.29 ms | 8,200/s |
| `Confirm`, 64 callers | 0.75 ms | 2.1 ms | 77,000/s |

The state machine in these benchmarks stores next to nothing. Making 256 groups of one voter takes 0.16 s. Starting a host with 400
replicas takes 1 ms, since it only lists its folder.

## The volume alone

`go test ./internal/store/volume -run - -bench .` times the file system alone, with a log that commits at once. One run of `a5ddc41`, and of `6716c88` for the last two rows, on a quiet guest
with 32 vCPUs (AMD EPYC). [Performance](../../docs/performance.md) has PostgreSQL on the whole system.

| Operation | Result |
|---|---|
| Open a replica and mount it, from a cold page cache | 0.5 ms |
| Then what a new PostgreSQL backend opens and reads, and one commit | 0.95 ms |
| Flush, unmount and checkpoint after that | 3.0 ms |
| Write 8 KiB and `fdatasync` | 0.17 ms |
| Write 64 MiB and `fsync` | 590 to 810 MB/s (three runs, busy guest) |
| Append 100 bytes | 36 to 84 µs (the same) |

## The manual's figures at 441b5d3e

**The target of 500 ms at p99 in a storm is not met.** `35186f9b` and the release `53947997` ran in turn, three times each with paired seeds, on one virtual machine of 32 vCPUs (AMD EPYC).
No wake was missed, and no answer was wrong. [The journal](../runs/scenarios-beside-53947997.md) has each run. These are too few wakes for a p99. The late ones were six requests at once, which waited mostly for the app's page faults.

| `full-storm --floor 0 --wakes 42` | `35186f9b` | `53947997` |
|---|---|---|
| Each run's p50; p90; slowest, in ms | 159, 136, 184; 374, 327, 431; 529, 470, 653 | 185, 205, 361; 549, 577, 740; 981, 1,242, 1,372 |
| Over 500 ms, of 126 | **3** | 22 |
| 1,021 next requests: slowest, in ms; over 500 | 304; 0 | 1,395; 67 |

`fleet-share` ran once with its true sizes and timers, at `62e80cdc`, on 48 virtual machines of 8 cores with a disk each. Their hosts were shared and often short of processors. No answer was wrong.
Of its 60 misses, where 6 are allowed, 34 were slow, 6 booted, and 20 were not cold or not where the scenario wants them. [The journal](../runs/fleet-share-of-1200.md) says where the time goes.

| `fleet-share --rounds 5` | Count | p50, p90, slowest, in ms | Missed |
|---|---|---|---|
| Wakes | 1,200 | 185, 385, 4,231 | **60** |
| … in one more round, with a node silent | 240 | 170, 387, 2,078 | 16 |
| Next requests | 48,055 | 40, 100, 1,713; p99 242 | None failed |

Three apps that the tuning never saw [ran once](../runs/three-unseen-apps.md), at `35186f9b`, on routes that their processes had never served. The nodes shared four cores of a machine with a load of about 150. No answer was wrong.

| In ms | 18 single wakes: p50, slowest | The same, awake for the first time | Six at once, each app | … awake | A boot |
|---|---|---|---|---|---|
| Parse Server, MediaWiki, Tryton | 276, **692** | 90, 343 | 322, **613**, **805** | 178, 435, 570 | 3,816 or more |

`rolling --db-mb 32 --cache-mb 16 --reboot 10s` [ran once](../design/rolling.md#on-a-quiet-machine), at `de064b76`, on 32 cores. It refused nothing, emptied no cache and booted nothing for the kernel. It misses its 500 ms: 5 of 173 wakes were late or cold, and 30,224 awake requests had a p99 of 519 ms, with 3.9 s for the slowest.

These ran [beside `53947997`](../runs/scenarios-beside-53947997.md), three times each with paired seeds, in short forms. The journal has their flags and every run. Times are in ms, and p50 is the runs' median.

| Scenario | Commit | Count | p50, slowest | `53947997` | Target |
|---|---|---|---|---|---|
| `small` | `5689e1c8` | 135 | 207, 1,002 | 189, 737 | No refusal: met. 500 ms: **missed** by 5 wakes, which waited for a processor |
| `failover`, sleeping stacks | `5af1d8a8` | 107 | 155, 700 | 132, 585 | 1 s: met. So is 10 s for awake ones, at 4.0. One that was being saved took 5.6 |
| `sweep` | `5af1d8a8` | 30 | 660, 1,644 | 734, 1,770 | Awake plus twice the streaming time: met, at 1.76 times |
| `slow-disk` | `73e7372a` | 114 | 363, 2,166 | 504, 4 refused | 0.6 of the release's p50: **missed**, at 0.72. Of 476 next requests 8 were refused, against 51 |
| `lone` | `73e7372a` | 96 | 49, 193 | 57, 268 | 1.1 times the release's: met |
| `burst` of 16 | `73e7372a` | 96 | 146, 275 | 164, 350 | The same: met |

The other scenarios were last run in full on earlier commits, beside the release `193cba1`. The two ran in turn, three times each with paired seeds, with three nodes and the client on one virtual machine of 32 vCPUs (AMD EPYC). Each commit links to its commands and all its runs.
Every wake was answered, and no answer was wrong.

| Scenario | Commit | Count | p50, p90, slowest, in ms | `193cba1` | Target |
|---|---|---|---|---|---|
| **At full size** | | | | | |
| `mixed-storm` | [`bd82166c`][full] | 1,104 | 102, 226, 2,385; **p99 965** | 130, 307, 1,362; p99 908 | p99 of 500 ms, and half the release's: **both missed** |
| … its next requests | | 44,459 | 8, 21, **20 refused**; p99 85 | 14, 40, 1,309; p99 285 | p99 of 500 ms: met |
| **Smaller, with little or no idling** | | | | | |
| `variety`, only two pairs | [`ff301f88`][quick] | 52 | 123, 279, 460 | 168, 368, 713 | Half the release's: **missed** |

[full]: ../runs/figures-of-bd82166c.md
[quick]: ../runs/storms-of-ff301f88.md

The three runs of `mixed-storm` had a p99 of 654, 2,125 and 433 ms, against 887, 1,047 and 587. The second had all the refusals, and their cause is not known.

`awake`, at `789561a7`, **misses** its 0.8 of the plain programs' rate. It serves the reference request at 0.67 and 0.72, with 1 and 32 clients; `193cba1` at 0.61 and 0.76, which is within the noise. Empty requests from 32 clients get 0.65, against 0.87.

[Beside CRIU 4.1.1](../runs/figures-of-bd82166c.md#peers), a lone Node stack with 512 MB of heap wakes in 47 ms (`2d196383`, 30 wakes). CRIU restores such a process, without servers and for a request with more fresh pages, in 330 ms lazily and 416 eagerly,
and it boots in 987 (12 times each). Those are medians of three runs, which are too short for a p99.

### Round trips

Through a node that is new to the app, a wake waits for about 5 round trips between nodes, also by its own domain and over HTTPS. A request that follows an answer at once waits for 2, and one after a pause for 4.
Those are medians of three runs of `tidelab bench far --wakes 18 --stacks 4` on a quiet 32-core machine, with one commit in the handler.

### The whole fleet

One run of `b2802a1e`, by [`tidelab fleet run`](../runs/fleet-strict.md#the-shape), had 3,003 nodes in three zones on 251 shared virtual machines, each with four cores and 16 GB. The clients ran on those cores too.
Of 408,609 apps, **392,892 were only registered**. The 15,015 that woke, evenly over a minute, were Node and Python with heaps of 16 to 64 MB, 2 MB in PostgreSQL and 1 in Redis. The rest ran under [the checker](../../docs/guarantees.md).

A third into the second storm, 13 machines fell silent for good, three paused for 20 s and one lost power, all in one zone.

| Wakes | How many | p50 | p99 | Missed |
|---|---|---|---|---|
| The first storm, without faults | 15,015 | 180 ms | **988 ms** | 0 |
| The second storm | 15,015 | 235 ms | **A miss** | 170 |
| … lost with the machine that they entered at | 162 | | | 162 |
| … before the faults | 4,006 | 160 ms | 602 ms | 0 |
| … after them, before repair | 5,670 | 230 ms | 1,553 ms | 4 cold, 1 failed |
| … during repair | 5,177 | 357 ms | 2,204 ms | 3 refused |

The slow wakes waited for processors. Of the 360,000 requests that followed each storm's wakes, 5 and 2,745 were missed.

- Clients went to a silent machine for 5 s, and did not try again.
- The nodes had `--repair-after=20s` and `--sandbox-pool=4`.
- The last phase had a third more wakes a second than the first.

**All 47,189 replicas of the stacks that ran had every acknowledged write.** The audit booted each from its own files, and found all 234 losses that were planted to test it. No answer was wrong or stale.
Repair yields to wakes, so under 1% of its copies were made during the storm. Every app had three replicas again within 197 s.

The median idle node took 1.0% of a core, 120 MB and 81 connections. [The journal](../runs/fleet-strict.md#the-result) has the other figures, and the cause of each miss.
