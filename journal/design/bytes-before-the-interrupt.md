# A fault's read ends when its bytes are there

Topic: Speed under load. A spinning worker watches the memory that its read lands in, and takes the page once it passes its checksum. That spares the disk's interrupt, a third of the read. Stands: yes.

## The problem

A profile of a chain of 1,300 faults showed no waste worth removing in the pager itself. Of a worker's time, 52% was spinning for the read and 14% submitting it, mostly the exit that tells the host.
Then came the escort with 5%, the forecast and the copy with 3% each, and the disk's queue with 2%. In the app's own faults, write protection and file pages together took under 10 ms of a wake.

So only the read was worth shortening. A small program timed both the arrival of its last byte and its event, on an Intel guest with one virtual queue. Medians of three runs, in µs:

| Bytes | Submitted | The last byte is there | The event | p90 in the busiest run: byte, event |
|---|---|---|---|---|
| 4,608 | 14 | 26 to 29 | 39 to 44 | 75, 149 |
| 8,704 | 14 | 27 to 32 | 41 to 47 | 70, 157 |
| 65,536 | 15 to 16 | 44 to 51 | 60 to 69 | 105, 204 |

The event needs the host to raise an interrupt, perhaps only after later requests, and then another virtual processor to run. So a chain also stood still whenever that one was stolen.

## The design

| Rule | Why |
|---|---|
| A spinner's read of up to 96 KB lands in memory of its own, which is first cleared and given a mark in every line | An earlier read's bytes must never pass for this one's. Two stacks can use the same block number, so the checksum alone would not tell |
| Once every mark is gone, the bytes are copied out, and unpacked and checked as always | The checksum decides, on a copy that cannot change |
| If that fails, the worker waits for the event, and only then takes the page for damaged | The bytes may have been incomplete, or still encrypted |
| A landing is used again only after all events have come. Up to 48 may be due | The kernel owns it until then. A chain goes on for some milliseconds without interrupts |
| Such a read is watched for 1.2 ms, not 0.3. A disk whose reads mostly take over 0.3 still gets no spinning | Behind large reads the bytes lead by far more |
| A chain no longer [moves to the disk's core](chains-without-sleeping.md) | There it would still pay for handling each interrupt |

It costs up to 512 KB for each of at most 8 spinners, and a copy of the bytes. Where a driver or a cipher writes them only at the end, as with bounce buffers, it gains nothing, and the move to the disk's core is lost. No such disk was tried.

## Measured

The set-up is [that of the glimpses](faults-beside-copies.md#measured). The first rows drew the variant for each read, so both met the same noise.

| | Before | After |
|---|---|---|
| Early ends, 23,000 small reads each: p50, p90, in µs | 55, 101 | **33, 57** |
| … the mean, with each capped at 400 | 76 | 49 |
| The longer watch, 950 reads of over 300 µs each: p50, mean | 860, 954 | **460, 567** |

Of some 1,100 early looks in a wake, the median wake had none that failed its checksum. About 27 reads of a wake get the longer watch, which makes 10 ms, for up to 7 ms more spinning.

| The wake, as a ratio | | Worse in | The node's CPU |
|---|---|---|---|
| Early ends, calm | 0.92 (0.81 to 0.96) | 16 of 50 | 0.93 |
| … another run | 0.96 (0.88 to 1.05) | 17 of 40 | 0.98 |
| … with steal | 0.90 (0.80 to 0.97) | 18 of 55 | 0.93 |
| The longer watch, calm | 0.91 (0.86 to 1.05) | 20 of 51 | 1.00 |
| **Early ends and glimpses,** calm: p50 307 to 246 ms | **0.85** (0.75 to 0.99) | 18 of 50 | 0.92 |
| … with steal: 361 to 322 | **0.82** (0.79 to 0.89) | 13 of 55 | 0.95 |
| … calm, with 32 fresh records, as in a later wake: 156 to 140 | **0.87** (0.78 to 0.99) | 17 of 50 | 0.92 |

Single pairs were up to 3.0 times worse, and 4.8 in the row of the longer watch, on a disk that others filled. The emulated steal delays no interrupt, so it does not show what a stolen disk's core would have cost.

**The disk's core.** On nine separate EPYC machines with 8 cores, a small program alternated reads with fixed work. The median of the runs' p50, in µs a round:

| | On the disk's core | On another |
|---|---|---|
| It waits for the event | 98 | 111 |
| It watches the bytes | 93 | **82** |

Watching on another core won 27 of 27 pairs, by 3 to 25 µs. So the move went, with the code that found that core. Whole wakes were not timed for that change. Keeping a chain off that core might spare 11 µs a fault in one wake of eight; it was not built.

## The floor

| µs for a fault of Node's, on that Intel guest | Floor | Before | Now |
|---|---|---|---|
| The read, at the median | 26 | 55 | 33 |
| The forecast | 0 | 4 | 4 |
| Copying and escorting | 4 | 10 | 10 |
| The message, the disk's queue and the checks | 3 | 11 | 11 |
| All | 33 | 80 | 58 |

The floor's read is the small program's, and its other rows are estimates. The last three rows include the timers that measured them. No step in them takes over 6 µs.
The rest of a chain is the app's own work, and reads that queue behind large ones: 20 to 75 ms of a wake here, with the neighbours'.

## What failed

| Idea | Result |
|---|---|
| Every urgent worker watches for 60 µs, also under pressure and for threads side by side (`9d53be1d`) | A fault took 0.76 to 0.87 of the time, with a sixth to a third fewer switches. But wakes did not follow: Go 0.98 (0.93 to 1.07) and 0.97 with steal, in 68 pairs each; four stacks at once 1.03 and 1.01, in 124; two cores 1.00, in 63. Those wakes were short of processors, not of faults |
| Several full spinners for one process | 1.03 (0.97 to 1.09) in 40 pairs |
| Spinning also on a disk whose reads take up to 1.2 ms | 0.96 (0.86 to 1.05), no better than the longer watch alone. It would hold a core throughout on a slow disk |
| One large read at a time beside the stack's own chain | 1.04 (0.97 to 1.19) in 40 pairs. The disk has the same work to do |
| Copying 64 pages at a time, not 16 | 1.00 in 50 pairs. A page takes 3 µs either way, mostly to allocate, clear and charge it |
| The forecast's lock. It is held for 13 ms of Go's wake, and its threads wait 120 ms in all | A lock that lends priority gave 1.09 (1.03 to 1.17). Spinning for it gave 0.97, and going on without advice 1.00, in 30 pairs each, although that removed most of the waiting |
| The node's collector | Wakes that met one took 222 ms against 216, and with steal 309 against 323, leaving slow reads out |

**Tests.** `TestAReadThatMayEndEarlyChecksEveryPage`, and those of `urgent/queue_test.go`.
