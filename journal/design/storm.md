# The storm

Topic: Speed under load. A shelf for reads on a guess; wakes are offered to standbys. Stands: the ideas; paging-policy and scheduling replaced the rules.

**Problem.** A lone wake took 55 ms, and a storm's p99 was over a second. We had guessed at why, and never profiled it.

All figures are from `tidelab bench storm` on three 8-core VMs: 46 stacks, 8 of them full size, new for each run and woken twice before it.
A throwaway patch logged every fault and every read, with its time in the queue and at the disk. The hosts drift by tens of percent
within minutes, and each row is one run, so only the large steps are sure. Milliseconds.

| Step | Apps | Wakes | p50 | p90 | Rough p99 | Next requests, p99 |
|---|---|---|---|---|---|---|
| At the start (8e5cc0a) | Node | 138 | 262 | 778 | 1,244 | 447 |
| Learn every route (ccf0040) | Node | 184 | 179 | 593 | 1,194 | 529 |
| Congestion by the average; two pages near a page's end | Node | 138 | 125 | 578 | 1,246 | 567 |
| No convoy; four scheduler slots a core | Node | 138 | 151 | 443 | 978 | 1,476 |
| Before those last two | All three | 184 | 180 | 533 | 1,234 | 708 |
| With them, and reading around at once | All three | 184 | 154 | 444 | 973 | 598 |
| Buffers in huge pages; large reads one at a time | All three | 184 | 108 | 261 | 590 | 164 |
| No guessed working set for a heap that does not compress | All three | 92 | 117 | 342 | 1,342 | 377 |

The last run has only the two youngest storms; its four wakes over 500 ms were all in the first. [performance.md](../../docs/performance.md) has the long run.

## What it was

The machine was half idle throughout. A slow wake was a chain of faults, one after the other, and both their number and their price were wrong.

1. **Routes were never learned.** In its eighth wake a stack still took 800 to 1,600 faults for six requests. See [working-set.md](working-set.md#learning-every-route).
2. **The cure for a slow disk made a fast one slow.** One fault that queued for 2 ms marked the disk as congested, and then every fault read 16 to
   64 pages. A fault went from 0.2 ms to 1.5 ms, which kept the queue long. The trace showed it switch on 0.4 s into a storm and stay on.
   Congestion is now the average over 64 faults, with each capped, so that one stall cannot start it.
3. **The scheduler was a convoy.** Passing an empty queue took 40 µs instead of 4. Each fault walked all waiting background reads, twice, and reset a timer for
   each, under the one lock. Faults took 1.1 ms on average while the disk took 0.2.
4. **Go's scheduler slots sat in system calls.** A finished read waited for one; see [wake-cpu.md](wake-cpu.md).
5. **Reads landed in fresh memory.** Each collection emptied the buffer pool. A read of 256 KiB took 500 µs into a fresh buffer, 335 into a used one and 205 into a huge page,
   and the virtual disk serves one request at a time, so every fault waited that much longer.
6. **Small Python apps read their whole heaps**, 59 to 151 MB a wake. Alone that was quick. Twelve of them filled the disk for everyone; see [broad-working-sets.md](broad-working-sets.md).

## What did not help

| Tried | Result |
|---|---|
| Large reads one at a time while programs fault (81a34e9), so that a fault waits behind less | Switched on and off between six storms: faults took 197, 286 and 308 µs with it, and 210, 232 and 339 without. Working sets queued five times as long. Bursts of 64 ended after 919 to 997 ms with it, and 787 to 984 without. Removed. |
| Reading the rest of a working set one piece at a time, or only when the background may, while others fault | Five storms each, in turn: mean waits of 111 to 156 and 117 to 177 ms, against 108 to 140. And a busy app stalled for over a second, probably in a full collection, in four storms of those ten, against none of five. Throwaway patches. |
| Other neighbourhoods to read around, drawn at random for each wake of `unseen` | For heaps of 128, 512 and 1,024 MB the median chain of faults took 90, 141 and 145 ms as shipped (3 faults in 64 pages), and 96, 149 and 160 with none. Five other rules lay between 73 and 99, 135 and 161, and 130 and 157. The best for small heaps, 4 faults in 128 pages, reads more, which a storm cannot spare. |
| A least allowance of 8 MB at the disk instead of 768 KB | Perhaps 5% in a burst, within the drift. Not kept. |
| Following the pointers at a fault's address, to read an object's children early | Built later, [for pages already read](#a-new-crowd). Most children are known only once their parent is read, so it would save hand-overs and not reads: a fifth, by our estimate, for more requests to a disk that is short of just those. |

## Using the standbys' disks

In the first second of a young storm the hot node's disk does up to 17,000 faults and 200 to 500 MB of working sets, and a fault takes 0.35 to 1.5 ms where it takes 0.15 alone.
No order of service helped, so the disk had to do less. A home could already offer a wake to its standby, but it judged by its queue of restores, which is short: a restore
takes 16 ms, and the faults after it hundreds. It now counts the [backlog](pacing.md#holding-not-refusing) of those.

Three clusters ran nine storms each, and changed the policy from storm to storm, each starting with another. Milliseconds:

| Offer above | Wakes handed on, of 46 | Mean wait of each storm: median (range) | Slowest wake of each storm: median (range) |
|---|---|---|---|
| Never | 0 | 163 (131 to 221) | 447 (382 to 938) |
| 100 ms of backlog and own reads | 0 to 13 | 130 (91 to 175) | 366 (215 to 560) |
| 30 ms | 8 to 19 | 126 (79 to 161) | 360 (216 to 741) |

The last two differ little here, where two standbys take all that is handed on. In a fleet each stack has other standbys, so we chose the readier one. Lowering the
threshold itself would have moved lone wakes whenever a disk's measured speed dipped, so the backlog counts three times instead.

On disks of 3,000 IOPS, one storm without offers refused 802 requests, and the next two, with them, none.

## A new crowd

Its first storms still missed 500 ms. To get many first storms from one crowd, a throwaway patch kept saves from learning, switched variants between storms, and gave each the
same arrivals and routes. These ran on 32 vCPUs with 8 for each node, one disk, and no wake handed on. A fault took 200 µs at the median, 145 of them at the disk, and hardly queued.

**Reading around had in effect been off.** A part had four readers for it. The first four neighbourhoods, found before a burst counted as long, went into the background's queue and
sat there for seconds with all four. So a 64 MB Python heap took up to 2,450 faults on the disk. A second trace, of pure demand paging, was replayed against 13 rules with 250 µs a
fault and 2.6 µs a page. Small heaps wanted every neighbourhood at its first fault. The largest wanted only those whose page is full of pointers, which cut the chain by a further fifth.

| Variant of the old pager, 184 wakes each | Mean | p90 |
|---|---|---|
| As it was | 262 | 458 |
| No reading around | 262 | 460 |
| The pager's threads at nice -10, with a short slice | 276 | 459 |
| Polling for faults while others fault too | 252 | 421 |
| No early load of the rest | 255 | 418 |
| Reading around pages full of pointers, with the same four readers; and installing them | 257; 241 | 444; 411 |
| The second fault in a neighbourhood reads it all itself, and installs it | 199 | 370 |

Installing hides which pages a route uses, and holding them back meant checking and copying 64 pages to use three. Hence the shelf (ef24d2b): the raw blocks stay where the disk put them, and are checked on the way out.

| Another machine, 138 wakes each (276 as built) | Mean | p90 | Faults on the disk |
|---|---|---|---|
| The old pager | 226 | 430 | 700 |
| The shelf, as built | 154 | 255 | 267 |
| Without following pointers | 161 | 270 | 264 |
| Following pointers to the disk too, before the process goes on | 165 | 256 | 213 |
| Installing wholesale after 128 hits, not 1,024 | 156 | 264 | 257 |
| New ground after 24 faults, not 64 | 148 | 237 | 242 |
| Every neighbourhood at its first fault | 150 | 247 | 246 |

Only the first step is clear of the noise. Following pointers was kept for its counts: in `unseen` it took faults on shelved pages from about 990 to 610 (Python), 820 to 450 (Go) and 660 to 500 (Node).

The threshold for new ground then went the other way. A known request of a full-size stack takes about 80 faults, so settled stacks wait for 128 (658a222). With 64, a young stack's 100 scattered
touches read over 2 MB in a few runs of a hundred, which a test caught, so young ones wait for 96 (9d4aa86). The storms in [the figures of that time](../runs/figures-before-the-policy.md#new-crowds) ran with 64.

Two checks on a busy machine showed no harm. Redmine's first wake took 437 and 510 ms against 566 and 612. One pair of `slow-disk` runs, 92 wakes each on one shared cap, refused 1 wake and 11 later requests, against 7 and 139.
Counting syncs in a wake's expected delay (d30fa33) did not hand more wakes on: a run's median storm had 12 to 14 of 46, and 13 to 15 before.

## The limit now

Six requests draw 192 fresh records, and a route that the stack has never served adds 200. In a large heap each record's body is a fault on the disk that nothing predicts, and a
single-threaded app takes them in a row: about 900 for six requests to a new full-size stack, where it was 1,300. At 0.25 to 0.45 ms each in a storm, such wakes still pass 500 ms,
and 150 ms at p99 needs a quicker disk than any that we have, or heaps in memory. One took 2,377 ms, the slowest of either version. It was not traced; that run waited longest for its host's processors.

Streaming a route's whole part of a 1 GB heap would take the disk about twice as long as its faults do, on paper, which a storm cannot spare. V8 also scatters its chunks, so there is no such part to find. It was not built.

## A mistake in the benchmark

One run gave a p99 of 239 ms. Twelve stacks had moved to their standbys during the set-up and stayed there, so the hot node took 28 wakes and not 40.
The benchmark now moves such stacks back between storms, without running them. At first it made new ones instead, which kept a crowd young for ever.
