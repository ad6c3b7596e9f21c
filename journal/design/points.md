# Points: a root and a bitmap, decided by the log

Topic: Data and ownership. A point keeps a volume's root with the set of its slots, so marking and rewinding cost no data.

**Problem.** A `DELETE` could not be undone. The workaround was a backup taken beforehand, and a restore: 21 s for 197 MB. Volumes were already copied on write, but
a pin lived in memory and could be revoked, and a copy of a replica carried only the present.

## Knowing which blocks are still needed

Only the last was built. The others' costs are estimates for 2 GB and 70 points.

| | Rewind | Dropping a point | Why not |
|---|---|---|---|
| Dates of birth and lists of the dead, as in ZFS | Must copy the old blocks forward: 2 GB on each replica after a `DROP TABLE` | What died | A block's life must be one stretch, and a rewind that can be undone makes history a tree |
| Counts of references | Swap the root | A walk of what differs | Every first write to a page changes 256 counts, on the commit's path |
| Mark and sweep over all trees | Swap the root | Up to 8 MB of pages for each point under random writes, 560 MB a minute | The reading |
| **A bitmap for each point** | Swap the root and the bitmap | 64 KB for each point, 4.5 MB, at the next checkpoint and outside the lock | Chosen |

The bitmaps also say exactly what any set of points takes, and which earlier point is nearest to another.

The block file had lists of retired slots. A rewind revives slots, which may then be retired again, and a stale entry would free one that the last checkpoint reaches.
So the lists went: a slot is free when it is in none of the bitmaps.

## Copies

A diff between replicas goes by blocks' dates, and a rewind changes blocks without dating them. So a stream has a section for each point. It goes by dates where no rewind lies
between, and otherwise compares pointers with the nearest point that the receiver has. The first plan was to store each point's parent. After thinning that can be a point
from after a `DROP TABLE`, and the copy would then hold the table twice.

## Who decides

| Question | Choice | The other way |
|---|---|---|
| Which points go | The owner lists them in a record | A rule in every replica could never change without a format level. A replica that dropped points by itself, when short of disk, could not apply a later rewind |
| The point at a sleep | Rides on the seal | A record of its own is one more round trip, for which the next wake may wait |
| The point before a deploy | Is proposed and not waited for | Waiting cost a round trip for nothing, as the log keeps the order. The simulation's test of a deploy that is cut off showed the extra wait |
| The point after writes | Leaves the revision alone | It would outdate a takeover's claim once a minute |
| Rows that name unsynced files | The record is queued under the lock of `/data`'s mount | After a mere flush, a file and its row can slip in before the record, and only the row be sent |
| A point's age | Counts from the next point | By its own time, an app that woke after a month would lose its only point a minute after the mistake |
| A rewind | Is an eviction whose seal has no image | Killing the parts would break off open requests. As it is, `life` did not change |

A rewind adds a point for its result. Otherwise `--to 10m`, asked later, would find the state that was abandoned.

**Room.** A volume is full before its disk is, so history has to go earlier still, or it would fail other tenants' writes. The price is that one crowded node cuts the history of every stack that it holds to 64 MiB.
Ages go by [most replicas' clocks](../bugs/fixed/wrong-clock-drops-points.md).

## Cost to a wake

A wake reads the ledger's state several times. A week of constant writes leaves 68 points. As CBOR maps they took a read from 42 to 274 µs on a busy machine.
Packed as varints, the best of three runs there gave 40 and 114 µs, with 10 allocations more (`BenchmarkReadState`). A volume's own list stays encoded until a point is made.
A write costs one more atomic load.

## Checking

`tidelab chaos run --rewind-every 1s` adds an app that is marked and rewound under four writers. It is off by default, so that the load of existing seeds stays the same.
The checker keeps each state as the stretches of time whose writes it holds. After a rewind that was cut short it accepts either state, but no mixture. The simulation's `TestPoints` uses the same checker.

## Times so far

`go test ./test/e2e -run - -bench Rewind`, with 200 MB and eight writers, on 32 cores that other work kept far beyond full. A rewind includes the boot and one answer. No request failed.

| Nodes, load average | Mark: median, worst | Rewind: median, worst |
|---|---|---|
| 3, about 100; four rounds | 37, 54 ms | 1.9, 2.8 s |
| 1, about 300 and at low priority; three rounds | 18, 165 ms | 4.2, 4.4 s |

The goals are 100 ms, and 3 s plus the boot. The 2 GB case did not end in the time that it had, and wakes have not been timed with and without points. Both need a quiet machine.

A history's room is checked every 2 s while the app writes, and every 10 minutes while it sleeps.

## When points go early

The period is 7 days, or what `deploy --history 30d` says, and a point's age counts from when the next one was made, by most replicas' clocks. With one replica, only the time counts for which its node has run. So an app that has slept for a year can still undo today's write.
A sleeping app drops its old points within a day more. Deleted rows and old secrets stay on disk until then; `--history none` drops every point at the next sleep.
With an archive, such an app keeps its latest point for the upload, and the one uploaded before it for up to a day.

Points can go sooner for lack of room. The disk that counts is the replicas' fullest, unless the other two have 256 MiB more free. So [one short disk](../../docs/cluster.md#short-disks) drops no point, even while another node is down.

| When | What goes |
|---|---|
| They hold more old data and releases than the largest `--disk` in their time, not counting rewinds' points, those of the last two restores, and those of earlier restores until they fill another `--disk` | Automatic points, then marks, the oldest first |
| There are over 200 points, or they name over 20 releases besides the last 10 | Automatic points but the latest, then the oldest of the rest, which the verb that crowds them out names |
| Most replicas' nodes [take no new replica](../../docs/cluster.md#repair-drain-and-rebalancing), or the disk has less free than twice the app's data and 512 MiB | The oldest automatic points, down to 64 MiB |
| The disk has less than half of that free | Automatic points beyond [a small share](../bugs/fixed/short-disks-drop-small-points.md), but the two or three that the archive needs, and `mark` and `rewind` are refused |
| It is within 32 MiB of [refusing overwrites](../../docs/volume.md#when-it-is-full): 96 to 288 MiB are free | Those too, once they hold 16 MiB, or a quarter of what is free beyond 32 MiB |

All points are automatic but marks, `before restore`, which counts as one, and the two of a rewind. **No shortage of a disk drops those:** [writes are refused](../../docs/volume.md#when-it-is-full) instead.
To give their room back, deploy with a shorter `--history`, or with `none`.

2. The present becomes a point. The verb prints how to go back to it, and no lack of room drops it. A rewind is refused while the ways back from earlier ones, other than its target, hold more than `--disk`, not counting the cache.

A fork begins on its parent's nodes and [shares its blocks](volume.md#shared-blocks). It may be up to eight forks away from a deployed app.
So it takes [little time and disk](../design/forks-of-apps.md#measured), though from an earlier point its recovery may write up to 128 MiB on each node.
It is refused unless each node has room for its database and 256 MiB more.
After a failure it is whole or has no release, and the verb can be repeated. Within an hour that finishes a whole one, or names the `--at` that does if the parent has changed. One that fails to boot stays.
