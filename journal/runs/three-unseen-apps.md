# Three apps that the tuning never saw

Topic: Tests and measurements. Parse Server, MediaWiki and Tryton wake on new routes with no fault on the disk. They are held for about 100 ms, and the rest is mostly their own work. Stands: yes.

The wake was tuned on the reference apps. This run asks what others meet, at `35186f9b`.

| App | Runs as | From |
|---|---|---|
| Parse Server 8 | One Node 20 process | npm |
| MediaWiki 1.39 | PHP 8.2 with OPcache and APCu: FPM's workers behind nginx | Debian 12 |
| Tryton 6.0, with parties and products | Python 3.11: two gunicorn workers | Debian 12 |

`be59fb14` has the scripts. As root, in an empty folder, with that commit's programs in `PATH`:

    $repo/exp/real/prepare.sh; $repo/exp/real/run.sh; $repo/exp/real/show.py *.jsonl    # 7 minutes and 4 GB

Each app is deployed with `--idle 75s`, takes 40 items through one route, and falls asleep by its own timer. Six requests on six other routes wake it.
It is then restarted, takes four more items, and falls asleep by its timer again. Each of the six routes then wakes it alone, with 12 s of idling and `tidewell sleep` between.
So a single wake's route is new to the app's processes, but its database has seen it once. `tidelab evict` kept images, logs and volumes out of the page cache; this run did not count what stayed.

**The machine was very busy.** Three nodes and the client shared four of 32 cores, at a load of 136 to 156, and other work ran on those cores too. Steal is their share of stolen time during the request. Every figure is one sample, so trust the counts.

## The wakes

Every answer was checked for its item, or for its write's receipt. None was wrong. "First" is the same request's first time after a restart, awake, and "again" follows the wake at once. Six at once are timed to the slowest. Times are in ms.

| | Wake | First | Again | Held | Claim, tasks, pages, timers | MB read: app + database | Faults: app + database | Steal |
|---|---|---|---|---|---|---|---|---|
| **Parse**, six at once | 322 | 178 | 137 | 102 | 13, 8, 86, 2 | 39 + 3 | 41 + 71 | 0.02 |
| Query | 120 | 19 | 9 | 63 | 9, 6, 49, 2 | 38 + 3 | 19 + 23 | 0.04 |
| Aggregate | 121 | 12 | 14 | 89 | 11, 4, 70, 8 | 41 + 3 | 9 + 20 | 0.02 |
| Sign up | 274 | 139 | 122 | 90 | 11, 4, 72, 5 | 43 + 4 | 16 + 20 | 0.11 |
| Schema | 120 | 9 | 8 | 97 | 16, 8, 77, 2 | 45 + 4 | 15 + 20 | 0.04 |
| New role | 128 | 29 | 13 | 100 | 11, 4, 88, 2 | 45 + 4 | 5 + 19 | 0.05 |
| Change the config | 106 | 26 | 15 | 77 | 10, 4, 62, 2 | 45 + 4 | 7 + 21 | 0.02 |
| **MediaWiki**, six at once | **613** | 435 | 248 | 94 | 70, 23, 59, 4 | 19 + 3 | 367 + 52 | 0.01 |
| Page | **692** | 196 | 140 | 81 | 17, 35, 26, 8 | 18 + 4 | 197 + 25 | 0.27 |
| History | 346 | 136 | 109 | 78 | 14, 11, 50, 3 | 20 + 4 | 100 + 25 | 0.12 |
| Search | 283 | 119 | 90 | 87 | 12, 23, 55, 3 | 23 + 4 | 40 + 25 | 0.07 |
| Recent changes | 286 | 170 | 132 | 72 | 12, 22, 40, 3 | 27 + 4 | 30 + 25 | 0.02 |
| Edit form | 327 | 97 | 91 | 112 | 28, 22, 64, 6 | 27 + 4 | 8 + 25 | 0.15 |
| Export | 290 | 77 | 77 | 134 | 32, 19, 77, 5 | 28 + 4 | 20 + 25 | 0.26 |
| **Tryton**, six at once | **805** | 570 | 186 | 230 | 66, 33, 125, 6 | 32 + 6 | 0 + 32 | 0.03 |
| Search | 214 | 79 | 62 | 133 | 16, 26, 92, 4 | 32 + 6 | 0 + 23 | 0.12 |
| Form | 447 | 343 | 17 | 103 | 13, 11, 74, 6 | 35 + 6 | 0 + 23 | 0.03 |
| Units | 271 | 82 | 100 | 150 | 16, 15, 117, 5 | 41 + 8 | 0 + 23 | 0.18 |
| New category | 366 | 183 | 178 | 147 | 10, 25, 92, 4 | 39 + 8 | 0 + 26 | 0.08 |
| Export | 136 | 37 | 27 | 110 | 16, 7, 92, 3 | 40 + 7 | 0 + 2 | 0.08 |
| Preferences | 278 | 116 | 64 | 165 | 31, 18, 127, 4 | 50 + 7 | 0 + 24 | 0.06 |

**So 3 of 21 missed 500 ms.** The claim runs beside the tasks and pages. No fault went to the disk: these apps are small enough to be [loaded whole](../design/choosing-whole-loads.md), so they test that and not the chains of faults.

With the images removed, Parse booted in 3,816 ms and MediaWiki in 4,818. Tryton's request was refused after 4,507, as its boot was not over.

The release's files are warm in those rows. Six more wakes, each after a restart and 12 s of idling, had them dropped too, though not their names (`COLD_RELEASE=1 drive.py wake`). Steal was 0.04 or less. That cost nothing that shows.

| | One route | Six at once |
|---|---|---|
| Parse | 112 | 296 |
| MediaWiki | 452 | **649** |
| Tryton | 427 | **567** |

## What they wait for

**We took MediaWiki's first page for a gap,** as it lasts twice as long after the hold as it does awake. A trace of the worker's switches, in a wake of 383 ms beside a first time of 193, found little:

| ms | Woken | Awake, first time |
|---|---|---|
| Held | 85 | |
| The worker's CPU, mostly compiling PHP | 226 | About 250, with its work after the answer |
| Waiting for its queries | 46 | 38 |
| 200 faults on shared memory | 34 | |
| 19 reads of its cache files on the volume | 13 | |

The largest step that is ours is the whole load, at 26 to 127 ms on these four cores. In Tryton's profile two thirds of it is copying into new pages, and a quarter unpacking. We saw nothing to cut there in the time that we had, and changed nothing.
The profiles were of whole cores, so other work may be in them. The bytes grow by a fifth to a half in six wakes. We did not find out how much of that is the apps' growth.

The run did show one bug, now fixed: `Server-Timing` listed a wake's steps twice if the second report had more than the first.

## The session that a pool closes

Parse's pool closes its sessions at the wake if it slept soon after a request. The request then waited 8, 15 and 20 ms for the servers. In a profile, a session's end took 3 to 5 ms in the kernel, and mostly under 0.3 in PostgreSQL.
Linux closes the socket only after it has freed the memory. **We left that wait,** because each way around it can give a stale answer:

| Way | What breaks |
|---|---|
| Pass over a session whose client has hung up | It may still have a statement to run, which the request would overtake |
| … that has had only `Terminate` since the wake | It may still hold an advisory lock that the request wants |
| … that is in the kernel's exit | `pg` half-closes and waits for the other end. A timer that ends with `await client.end(); cache = rows` would finish after the request |
| … and whose client has closed its socket wholly | Nothing. But it does not apply to Node, where the wait was seen |
