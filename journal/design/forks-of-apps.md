# Forks of apps: borrowed blocks, and one record

Topic: Data and ownership. A fork reads its parent's block file through a hard link, so it copies nothing and either side can go first.

**Problem.** A staging copy took a backup, a deploy and a restore: 21 s for 197 MB, and all of the disk again.

## Sharing the blocks

| Way | Why, or why not |
|---|---|
| Copy a snapshot | Time and disk grow with the data. A replica that misses the fork still gets one |
| Freeze the parent's file, and have both write to new ones | A parent with a fork for each pull request would gain a file each time. Not built |
| One pool for the node, with counts | Every stack's checkpoint would depend on one shared structure. Not built |
| **The parent lends slots of the file that it goes on writing** | Chosen |

A loan is a bitmap in a file with a name in both folders. The parent keeps those slots until that file's link count is 1, so no message or record ends a loan, and deleting a folder is all that a destroy does.
A borrower that finds itself the last holder of a block file punches out the rest. It never gives back single slots: at worst a fork costs what a copy would have.

## Beginning the log

The fork is an ordinary blank stack on its parent's nodes. Each replica first gets a durable offer from the parent's replica beside it. Then one record, its first release, has them adopt the offers.
One without an offer counts as damaged, and is rebuilt. So the verb needs a quorum of offers, and if one is missing it waits until a quorum has adopted.

A volume skips batches at or below its index, so one that kept its parent's would acknowledge the fork's writes and drop them. The first plan was to start the fork's log above the parent's.
Giving the volume the record's index needs nothing from Raft. The blocks' dates are then of another log, so no diff may reach back before that index.

## What is off

Workers and schedules that are off move to other fields of the release, so the code that acts on them needed no change. Outbound traffic stops at the gate.
A release that turns it on has it while it is tried, or an app that needs it to boot could never get it. `--ttl` goes by the clocks of a quorum.

## Measured

`go test ./test/e2e -run - -bench Fork/nodes=3 -benchtime 4x`, on a quiet 32-core machine, with about 1,000 updates of random rows a second.

**The first version (`0d5d46b`) looked better than it was.** The fork took 39 to 63 ms at 200 MB and 49 to 79 at 2 GB, and its boot 115 to 155 ms. But the database was taken for a new one, so its recovery
came in the first request, which was not timed. That recovery rewrote every page that the parent had changed since its checkpoint: 15 to 49% of the parent's whole disk at 200 MB, and 1.5 to 6.5% at 2 GB.
So a running parent now gets two checkpoints first, for at most 1.5 s. A fork of an earlier point still pays for its recovery.

With that (`6eb6a12`), three forks each under load, and one after the writers had stopped. Disk is what the sleeping fork has of its own on three nodes, images included, and its share of three copies of the parent's database.

| | The fork | Its boot | To its first answer | Disk |
|---|---|---|---|---|
| 200 MB, busy | 0.88 to 1.53 s | 0.33 to 0.35 s | 1.26 to 1.92 s | 21 to 32 MiB, 2.8 to 4.0% |
| 2 GB, busy | 0.40 to 1.03 s | 0.35 to 0.39 s | 0.78 to 1.46 s | 33 to 38 MiB, 0.6% |
| 200 MB, quiet | 75 ms | 0.35 s | 0.46 s | 18 MiB, 2.4% |
| 2 GB, quiet | 78 ms | 0.24 s | 0.35 s | 18 MiB, 0.3% |

The checkpoints are nearly all of a busy fork's time, and the parent's requests meanwhile were not timed.

`tidelab chaos --rewind-every 500ms --forks` checks under faults that each fork has one point and its own writes, and that its parent has none of those.
