# Running PostgreSQL and Redis, and knowing when to sleep

Topic: Saving and waking processes. PostgreSQL keeps its defaults, new databases are copies, and work is watched from outside. Stands: yes.

## PostgreSQL's settings do not speed up a wake

**Problem.** Stock pools close idle connections, so the usual wake forks a new backend. In an early trace of the real cluster, 31 ms of an 86 ms wake passed between the app's first
byte to PostgreSQL and its commit. We guessed that the backend's file opens through FUSE were to blame, and that smaller shared memory would mean fewer faults.

Both guesses were wrong. `perf` on new backends showed about 210 blocking page faults each, against about 15 waits on FUSE that took 3 ms together. Then we ran six settings side by side
(`BenchmarkFirstCommit`: rebuild, connect and commit; medians of 40, two rounds on a loaded machine):

| Settings | Round 1, ms | Round 2, ms |
|---|---|---|
| Shipped | 23.5 | 39.2 |
| `shared_buffers=16MB` | 22.9 | 29.7 |
| `max_connections=20` | 24.0 | 29.7 |
| No autovacuum and no statistics | 23.8 | 27.1 |
| Statistics in `/dev/shm` | 26.5 | 31.4 |
| PostgreSQL's defaults for WAL, replication, JIT and statistics | 25.1 | 37.1 |

The rounds differ by more than the settings do, and the order changes between them. So users keep PostgreSQL's usual sizes and autovacuum, and the work went into the pager.
The few settings that we change remove state or replicated bytes, and make no claim about latency.

## A cold start need not sync what is already durable

**Problem.** The app boots only once its database serves, and that took 210 to 240 ms although the log showed 1 ms of redo. Before any recovery PostgreSQL opens and
syncs each of its thousand files, in case the crash left a write in the page cache. Here each costs round trips through FUSE.

A fresh mount holds only what the log has committed, so there the sync is idle. `recovery_init_sync_method=syncfs` makes it one call. That was at first given only to a fresh
mount, because `syncfs` did not wait on FUSE. [Now it does](volume.md#syncs-that-fuse-does-not-pass-on), and every boot has the setting.

| Full-size stack on 32 vCPUs, three alternating runs of 4 cold starts | Wait for the database, ms | Slowest |
|---|---|---|
| `8e5cc0a` | 210 to 241 | 247 |
| `c80deeb` | 97 to 120 | 131 |

An earlier run over 20 stacks had put a cold start at 1 s more than the app's own boot. With one stack the same code gave 0.3 s, and we did not find the difference.
Booting the app beside its database would hide the rest, and a long redo too. It was not built: an app that connects as it boots would be [relayed](links.md) until
its next sleep, or give up if the redo outlasted its timeout.

## New databases are copies

**Problem.** On two cores the first request to a new app took over 2 s, nearly all of it `initdb` and two single-user runs, through FUSE.

A node now runs those once, on its own disk, and a first boot copies the result with `cp`. Copies must not share a system identifier, or tools would take one's WAL for another's. No program sets
it, so the boot writes seven random bytes over it, and `pg_resetwal` mends the checksum and starts a new WAL. The prepared cluster therefore needs none.

| Three nodes and a small Node app on two cores, alternating runs | First request, one app at a time | Three at once |
|---|---|---|
| `initdb` (two runs) | 1.9 to 2.4 s, and twice over 3.9 | 3.4 to 5.6 s |
| A copy (three runs; two with three at once) | 0.8 to 1.4 s | 1.2 to 2.2 s |
| The first on each node, which prepares | 1.6 to 2.7 s | |

The prepared cluster lasts only as long as the node's process. It then needs no sync, no checksum and no version. Making it at the node's start would hide the last row, but a fleet
with hundreds of nodes on a machine would pay 22 MB and a second of CPU for each. What is left is flat: `cp` and its FUSE requests take about a quarter, and the rest is three replicas storing 22 MB,
the programs' own boots, and the survey of their memory. Dropping the two template databases would save two thirds of the bytes, but `pg_upgrade` and some clients need them.

## The node never touches the volume

A process that is killed while it waits on a FUSE mount that it serves itself never dies. So the whole set-up of a database is a shell script in the database's own sandbox. It makes the cluster
aside, syncs and renames it. It creates the role in single-user mode, which leaves no way to log in as a superuser at all.

## A clean stop has an order

The app stops with its neighbours running, since a shutdown handler may use them. A neighbour stops with the app frozen, or a pool would reconnect, boot it again, and the stack would never sleep.
Redis stops by `SHUTDOWN SAVE`, because a write could slip in between a `SAVE` and a signal. Its file becomes an image, so the rule that an image is used once covers it.

## Work is watched from outside

Asking PostgreSQL for `pg_stat_activity` would fork a backend and dirty pages just before a save. Process titles and `/proc` counters give open transactions, commits and CPU for nothing.
One look cannot tell a poller from a job, so there are five, 200 ms apart, and writing counts only if most of them show it. The thresholds are judgement, checked against a 100 ms poller, a
spinning child and a loop of inserts. They are not fitted to real workloads.
