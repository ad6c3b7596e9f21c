# What a wake does beside its faults

Topic: Speed under load. Where "timers" and "running" go, by traces of full-size wakes, and what was cut. Most of the unexplained time is the way into and out of each fault. Stands: yes.

**Problem.** [On separate machines](../runs/fleet-share-on-machines.md) a wake with one request spent 14 ms in the app's due timers and 57 in "running", where an awake request takes 23. We suspected new connections, and first touches of pages that are already there.

**Method.** Three nodes shared four virtual cores. Node had 1 GB and Python and Go 512 MB, with 64 MB of rows and 32 of keys. Requests came over HTTPS through another node, after 11 s of idling, with the stack's files out of the page cache.
`perf` recorded every switch, system call, page fault and request to a volume, and a build with spans timed the node's steps. Tracing slows a wake by a quarter or more, so the counts are firmer than the times.
For part of the time the machine had 40% steal, which showed which steps a busy host stretches.

## Running

| From the app's `accept` on, one request | Count | ms | |
|---|---|---|---|
| The way into and out of each fault that the pager serves | 120 to 340 | 40 to 150 µs each | The thread's time off its core, less the pager's own figure. **At the fleet's 310 faults that is 12 to 45 ms, and so most of the excess.** [It is the pager's to cut](one-core-for-a-chain.md) |
| A new session of PostgreSQL: Node's, and every app's after a boot | 620 faults, 20 of them the pager's | 7 to 11 of CPU | 305 new pages, 235 on its program's files and 80 copies. An open session needs 2 to 3 ms. Six at once take 10 each, side by side |
| … its requests to the volume, without hints | 24 | 3 | With hints 5: the row and the commit |
| Resuming a server that the app had no connection to | | 2 for PostgreSQL, 3 for Redis | |
| First writes to pages that are there | 110 to 1,400 | Under 3 | Most only lift a write protection. A JVM differs: [see below](#java-and-ruby) |
| Pages of the app's own files | 3 to 80 faults | Under 1 | They are mapped ahead, except in the first wake |
| The commit | 3 requests to the volume | 1.5 to 3 | The first write takes 0.5. The claim has opened the connections |
| The app's own work, on cold processor caches | | 9 to 16 of CPU | With the kernel's share of the faults |

So new connections were the second cause, and first touches hardly one.

## Before the request is passed on

| Step, in ms | Calm, before | Calm, now | With steal, before | Change |
|---|---|---|---|---|
| From the hello to the claim | 3 to 5, unused | Used for the rebuild | 10 to 20 | [A head start](hello.md) |
| The rebuild and the working set | 17 to 31 | The same | About 100 | |
| A session's 90 open files, on a replica without hints | 6 | Side by side | 7 to 22 | Below |
| Leading the threads in, for each of two or three processes in turn | 1 | Less | 10 to 30 | [One core](leading-in.md) |
| The timers' own work, and seeing it end | 1 to 4 | The same | 4 to 10 | |
| Looking whether a server owes an answer | 2 to 5 | None, mostly | 3 to 45, once 465 | Below |
| **The request is held for** | **27 to 40** | **23 to 27** | | Not a paired comparison |

| Change | Own gain, off and on in turns |
|---|---|
| The paths that a rebuild will open on a volume are looked up eight at a time. Hints came only with the second or third wake after a boot, and a standby has none | With steal and no hints, 12 wakes a side: PostgreSQL's tasks took 65 → 62 ms beside Python and 72 → 62 beside Go, whose request waited 15 → 0.3 for them. Python's rebuild hides them |
| A cell's processes are listed without a `stat` of each of the kernel's files | The look took 2.6 to 4.9 ms, and then 1.7 to 4.1. Not in turns |
| No look at all if the stack's loopback has carried no packet since the app resumed, and the sleep cut off no query. The database's image says whether a statement ran | Calm, 10 a side: 2.6, 1.7 and 2.9 ms → 0 for Node, Python and Go. The request was held 26 → 23, 31 → 27 and 25 → 23 |

### On a quiet machine

`de064b76` and `54bb31ea` ran in turn on 32 cores, over plain HTTP. So this has the leading on one core, the lookups and the cheaper listing, and also the hints at first sight that were taken out again. It has neither the head start nor the look that is left out.

| ms | Before | After |
|---|---|---|
| `lone`, 36 wakes with 256 MB and open connections: p50 | 52.4, 56.3, 51.1 | 48.2, 53.4, 54.5 |
| … slowest | 75, 79, 78 | 61, 109, 135 |
| … mean `timers` | 10, 10, 10 | 7, 8, 8 |
| … mean wait for the servers | 8, 8, 7 | 9, 8, 7 |
| … the disk's 4 KiB read, µs | 90, 103, 89 | 112, 155, 152 |
| `small`, 15 wakes on two cores: p50 | 145, 305, 159 | 176, 195, 168 |
| … slowest | 305, 772, 508 | 309, 709, 444 |

So only the timers' gain shows, and the lookups' does not. With eight cores, PostgreSQL's rebuild outlasts a small working set by 8 ms, which is now the longest wait before the request.
Its chain is the libraries' opening (2.4 ms), their mapping (2.3) and five forks in a row (4.5). Siblings that fork each other would save about 1.5.

## Java and Ruby

The first request after a boot and a rest, with 512 MB, on a busy machine. Nothing was changed for them.

| | The wake, ms | The same request after a restart, awake | Collections in its log |
|---|---|---|---|
| Java | 625 under the profiler; 401 to 462 in six wakes with neither that nor a rest | 217 | None in that wake, nor in the next three |
| Ruby | 285, with a boot of Redis | 43 | None in those four wakes |

So Java's is no chore. Its request's thread computed for 415 ms, four fifths of it in user mode, loading classes and interpreting them. A rest cannot cure that; only loading the classes that an earlier boot needed would.
A ninth went to first writes of new memory. The pager fills that with the shared page of zeros, so each write replaces a page, and interrupts the cores on which the compilers run.
Filling 32 real pages in place of 128 shared ones showed no gain: 378 to 502 ms, and once 1,233 with 836 MB read.

## What lost, or was not built

| Idea | Result |
|---|---|
| Trust a volume's hints at first sight, so that a boot teaches them (`4c19242f`) | The helper made 270 requests, with 12 ms of its own CPU, to spare a session about 25. A first boot's names would also fill all the room for several wakes |
| Build a tree of one or two processes on one core (`73615b22`) | Calm, 16 a side: the app's rebuild took 26 → 24, 31 → 27 and 22 → 21 ms, but the request was held 29 → 29, 36 → 31 and 31 → 36. No steal came to judge it by, and that is where it should gain |
| Tell the entry to send the request while the timers run | It would save a round trip. But the request would be lost with its home for a tenth longer |
| Resume the likely servers with the app | 2 to 5 ms. They would then count as used for ever, and be saved again after each wake |
| Hand the app a session that has logged in already | About 8 ms. It would be there for `DROP DATABASE` to trip over, and have the role's settings of an earlier moment |
| `READDIRPLUS` for the open files | It would change every listing of every app |

**Left.** A session that a pool closes at the wake counts as at work until it has ended. We take that for the 465 ms, and two holds of 171 and 309 under steal did wait for a session.

**Tests.** `TestAWakeLooksAtTheServersOnlyIfTheyMayOweAnAnswer` and `TestPathsAreLookedUpAheadOnAReplicaWithoutHints`.
