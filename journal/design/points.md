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
