# What the servers, the volume and the node add to a wake

Topic: Speed under load. Beside the app's own pages, no step on a wake's critical path is over a tenth of it, but for the rebuild. Five ways to shorten the rest were timed, and none paid. Stands: yes.

**Problem.** `Server-Timing` gave 103 to 187 ms of a wake with six requests to "running", and up to 69 to the servers' faults. We suspected new sessions of PostgreSQL, the first commits and the node's chores.
But those sums count work that goes on side by side.

**Method.** `perf` recorded each switch, wake-up, fork, system call, page fault and request to a volume. A script then walked back from the app's last write: along a thread, and over to its waker wherever it had waited for another.
Three nodes shared six virtual cores, and the disk with other work. The reference apps had 256 MB, 32 MB of rows and 32 of keys. Node's pool was set to close its connections before each sleep.
Tracing slows a wake by a third. The figures are medians of four later wakes with six requests at `d3c6dbd9`, so they need not add up.

| On the critical path, ms | Node | Python | Go | Miniflux | Gitea | Floor |
|---|---|---|---|---|---|---|
| Until the request is passed on | 33 | 38 | 33 | 52 | 128 | [About 10](before-the-app-runs.md), and the pages |
| The app's faults | 103 | 51 | 44 | 0 | 0 | |
| The app computes | 23 | 18 | 4 | 3 | 55 | The same |
| A thread is ready, and waits for a core | 12 | 23 | 18 | 12 | 58 | 0 |
| PostgreSQL computes, with a new session's start | 4 | 12 | 1 | 9 | 20 | Two thirds of that: the rest is the kernel's page faults |
| It writes and syncs | 3 | 5 | 5 | 21 | 0 | A round trip and a sync, twice |
| **The servers' faults** | **0.2** | **0.2** | **1.6** | **0.1** | **0.2** | |
| The node's proxy and gate | 2 | 4 | 2 | 4 | 2 | 1 |
| The wake | 190 | 181 | 101 | 128 | 306 | |
| With a third of each core stolen: until it is passed on | 71 | 92 | 78 | 65 | 147 | |
| … writes and syncs | 14 | 7 | 9 | 27 | 0 | |

- **The servers' faults are hidden.** Untraced they add up to 13 to 24 ms in the reference apps, but five requests of six take theirs while the app faults for another.
- **Only the last request's session counts.** A fork takes 0.7 ms, the login 3 to 4 and the first query 3 to 5, with about 480 faults that the kernel serves alone.
- **Miniflux's writes** are partly a sort that spills 4.5 MB. Closing that file writes it to the volume, awake too.
- **The node's own share of a wake's 200 ms of processor time is small:** 7 for the volumes' requests, 7 to plan and start the rebuilds, 4 for the proxy, 4 to collect, 2 to mount and 2 for sandboxes. PostgreSQL takes 29, of which 7 are faults, 2 forks and 1 exits.
- **In a first wake, real apps wait for the volume.** Miniflux spent 20 ms of its path in reads, and Gitea's sessions made 260 requests. [That was cut](tables-read-ahead.md).

## What did not pay

Each was switched on and off in turns within one run. The figure is the median ratio of paired wakes, with its 95% interval. The first three ran in storms of five wakes within 200 ms.

| Change | Pairs | Until it is passed on | The wait |
|---|---|---|---|
| Tenants' threads get a slice of 1 ms, so that a woken one displaces a load | 40 | 0.93 (0.72 to 1.33) | 0.94 (0.84 to 1.09) |
| … of 0.3 ms | 40 | 1.19 (0.90 to 1.77) | 1.23 (0.95 to 1.35) |
| The pool of sandboxes is refilled after 1.7 s, not 0.2 | 40 | | 0.97 (0.82 to 1.12) |
| A database that the app has no connection to is rebuilt 18 ms later (Node) | 16 | 0.97 | 1.05 |
| The request does not wait for a connected database. **Unsafe:** it meets a dead connection if that image fails | 16 each | Go 0.72, Miniflux 0.97, Python 1.01 | 0.93, 0.95, 1.01 |
| PostgreSQL is never loaded whole | 55 | **0.84 (0.71 to 0.90)** | 0.94 (0.83 to 1.04) |
| … or guesses a quarter as much for paging; first wakes | 20 | 0.93 (0.82 to 1.19) | 1.22 (0.71 to 1.40); all were still whole |

Each was a line or two: a `sched_setattr` of the stub, `refillLull`, a sleep in `rebuild.run`, the wait in `afterWake`, and the database's `wholeWithin`.

**The whole load of PostgreSQL is the best lead.** Its memory packs well, so [the guess](choosing-whole-loads.md) for paging is 60 ms, and a small database stays whole for good: 9 to 13 MB that end 10 to 29 ms after its tasks, and delay the app's pages by 2 to 16.
Paged, the reference apps' took 12 to 40 faults, and their waits 0.81 to 0.99 of the time. But Gitea's and Miniflux's took 131 and 81, and the waits 0.95 and 1.02. Those are the slow wakes, so it was left.
A toll that counted only the faults on the path would choose better.

**A wrong figure.** The benchmark gave up to 110 ms of Redmine's wakes to "late servers". Its wait for the database had been 0.00 ms, which the report took for no wait at all. Redmine's path has 256 ms of Ruby and 3 of PostgreSQL.
`TestAServerThatWasUpInTimeIsNotLate` pins the report.
