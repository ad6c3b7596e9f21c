# Durable queues: Redis's own append-only file, on a third volume

Topic: Data and ownership. A record in the stack's log says whether Redis's file is current, so a crash keeps every job and no boot loads a stale value.

**Problem.** The manual supports Sidekiq and BullMQ, yet a stall of 1.5 s emptied their queues. A tester, a model, also filled the cache with pages during a BullMQ job: its lock was evicted, and the job ran twice.
Persistence had been off on purpose, since a file can be older than what was served.

## Where the file lives

| | Why not |
|---|---|
| In `/data` | `backup` would hold it and `restore` load an old one. A write would spend the app's image, and uploads could fill the queue's room |
| On PostgreSQL's volume | It needs no new format, but each wake of the cache would spend the database's image |
| A local file, copied with the images | Lost with the node |
| **A volume of its own** | Chosen. The log had a number for the part already, and the rule that a write needs a spent image. It needs format level 5 |

An app without one never opens or mounts it. `appendfsync` is `always`: with `everysec` a crash would take back a second of values that clients had read. At first the file held commands and no snapshot, as an earlier Redis on another replica cannot read a later one's. That [lost pending entries](../bugs/fixed/rewrite-drops-pending-entries.md), so a rewrite now makes a snapshot.

## When the file may be loaded

`State.DurableCache` means that every value served since it was set is in the file. Only a boot changes it, while callers are held.

| The log says | The release wants | The boot |
|---|---|---|
| Durable | Durable | Loads the file, and **syncs it before the first caller**: a killed Redis may have written more than it synced, and its successor would serve that |
| Volatile | Durable | Empties the volume, starts the file from the keys of the last clean stop, syncs, and records |
| Durable | Volatile | Loads the file, turns it off, records, and empties the volume |

`recover` clears the flag. A crash between two steps leaves it on the safe side, so nothing rests on a deletion. The flag also says of which kind an image is.
The first idea was to derive it from the release. That is wrong for an app of `193cba1` that sleeps with workers, and for the time in which a release is tried.

## Changing over

`CONFIG SET appendonly yes` would keep connections. But a running Redis cannot change its folder, and images of `193cba1` have a folder name that was made to fail. So Redis restarts, and only while no version of the app runs:
a client that reconnects sends its last command again. A deploy turns it on before the new version boots, and off only after the release is recorded; in the other order a crash would bring old workers back to empty queues.
Any other mismatch counts as an outdated stack, which renewal boots.

## What else it took

- **Jobs that survive must also run.** A stack that dies awake has no seal to name a wake. Every 10 s each replica now looks for stacks with workers whose epoch is open and whose owner is gone. An epoch that follows a crash and never runs the app, as for `psql`, seals a wake.
- **A wrong guess.** The tests with plain folders passed, but on a real volume every sleep stopped Redis: the engine refuses open files on a volume with no fixed device number. Redis is now exempt, as PostgreSQL is.
- **A wrong test.** The first run with BullMQ held one job twice, from the moment at which Redis alone had ended. ioredis repeats unanswered commands: against a plain Redis that was shut down 12 times, 6 of 4,641 pushes were doubled, and none of 4,358 with that turned off. The test's app turns it off, and still demands each job exactly once.
- **A full disk** makes Redis exit at a write, without a reply. It boots again and serves reads. Rewrites start at 16 MB, so that a small queue stays under the 64 MiB that any volume gets. `--disk` does not apply: a low one would have broken apps at the upgrade.
- **A file that does not load** is kept, since jobs cannot be recomputed. `deploy --redis volatile` gives it up.

## Figures

One run each, of three nodes on one machine with a load of 70 on 32 cores.

| | Volatile | Durable |
|---|---|---|
| `SET` from one client, median | 0.02 ms | 2.1 ms |
| `SET` from 50, per second | 57,000 | 7,800 |
| `GET` from 50, per second | 60,000 | 63,000 |
| From a kill to an answer elsewhere, with 1.2 million keys in 393 MiB | | 3.0 s |

Through an exit of Redis, a kill and three power cuts, 1,218 acknowledged jobs of BullMQ and 1,230 of Sidekiq were each held once. A BullMQ queue that Redis 8.8 had written and rewritten came up whole on 7.0.

**Not mended.** A command that an earlier Redis lacks keeps it from loading the file, and [the app moves on](../bugs/fixed/earlier-redis-cannot-replay.md). Sidekiq's free edition takes a job out of Redis while it runs, so a crash loses that one, as on any server.

## Changing the mode, and a file that does not load

A deploy that makes it durable, or asks for `volatile`, stops the app while Redis restarts with its keys, also with `--no-start`. If the keys would be lost, for lack of disk space or because a Redis is too old, it stays volatile and the deploy fails. If an app loses its workers, Redis becomes volatile at its next boot or [renewal](../../docs/operating.md#package-updates), but not while the app is a static site.

Redis refuses `SAVE`, `BGSAVE`, and a `CONFIG SET` that changes how it persists; a durable one also `REPLICAOF`. The append-only file is rewritten whenever a boot would repeat 1.5 s of work. It is outside `/data`, `--disk` and backups. If a node's disk has
[no room](../../docs/volume.md#when-it-is-full) for it, Redis exits at each write, which it does not acknowledge. If Redis refuses the file, as damaged or as a later version's, the app moves to each replica that has yet to try it. It does not boot until one loads it, or `deploy --redis volatile` gives the file up.
