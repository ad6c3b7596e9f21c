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
