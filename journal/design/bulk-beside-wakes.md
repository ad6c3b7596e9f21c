# Bulk work beside a wake

Topic: Speed under load. Write-backs, flushes and deletions take turns as saves do, and an awake stack's stream pauses for a wake's faults. Repair and streams were what hurt; saves on a good disk were not.

## The problem

- A probe had found that the writes of one save make a small read four times slower.
- [On the fleet](../runs/whole-fleet.md), the p99 of wakes was four times worse once repair had begun.
- On six virtual machines, five saves and their standby copies wrote 1 GB/s for 2 s. The disk then fell to 5 to 80 MB/s and stood still for 5 s, and five awake stacks were given up as outpaced. Copies also took one disk to its last byte.

## Every source of bulk work

| Source | Before | Now |
|---|---|---|
| Saves, standby copies at both ends, merges of layers | In turns, with a tenth of the time beside faults | The same. They also stop for a wake, flush as they go, and leave room |
| A replica's copy or diff, for repair or catching up | Its bytes took turns into the page cache, **and one sync then queued them all** | Written behind, in turns |
| A volume's checkpoint, which points rest on too | One sync of up to 16 MB | In pieces of 512 KB, without making way |
| A release's files, kept libraries, a download from the archive | One sync, or 64 at once | In turns |
| Deleting images and replicas | At once, and after a seal before the next wake could begin | The names go at once, the room in steps of 4 MB |
| Scrubs, uploads to the archive, checks of releases | One read at a time, in turns | The same |
| The stream of a stack that has answered, as for a collection | One large read beside a chain | That, for 4 ms in each 12 |
| Any of these on another node of the same disk | Unseen | As on this node |
| The network | Each copy has a connection of its own, and goes at its disk's pace | The same |
| Processors | A turn is charged 4 ms a MB while they are short | The same |

Still without turns: the log's own writes, as in an import; holes punched for dropped points and tables; a backup's spool; what tenants and builds write; and deleting a release.

## What the disk does

`fbc1648d` has the probe. It ran once, on a quiet virtual machine with ext4, no journal and `discard`. Each row moves 2 GB.

| Beside | Its time, ms | A 4 KiB read: mean, slowest, µs | A log's sync: mean, slowest, µs |
|---|---|---|---|
| Nothing | | 76, 648 | 380, 824 |
| Three direct writes at a time | 1,235 | 179, 751 | 728, 1,731 |
| … with a flush for each 8 MB | 1,325 | 192, 3,478 | 735, 1,074 |
| … into room reserved beforehand | 1,059 | **1,789**, 20,142 | **14,883**, 53,955 |
| The page cache, and one sync | 7,346 | 92, **117,997** | 5,018, **173,453** |
| … written behind | 1,405 | 130, 1,477 | 529, 663 |
| Deleting the file | 180 | 256, 11,412 | 8,534, **26,415** |
| … in steps of 32 MB | 214 | 1,844, 4,004 | 5,221, 10,239 |
| … of 4 MB | 303 | 382, 3,019 | 1,229, 3,608 |
| … and resting three times as long | 2,133 | 87, 3,807 | 524, 1,601 |

So the stalls come from the work that the scheduler never saw. Reserving a layer's room would be a mistake, though it is quicker. On a busy machine, deleting 1 GB held a sync for 82 ms.

## The mechanism

All of it is in `internal/pace`, and everything goes through the bulk lane.

1. **Turns for what had none.** A `Dirty` knows which ranges of a file were written, and hands them to the disk 512 KB at a time. The kernel reports a failed write only once, so the `Dirty` keeps that failure for every later sync.
   The trash truncates a deleted file in steps, but only if it has no other name and a lease shows that nobody has it open or mapped. It holds at most an eighth of the free room.
2. **A bound on what is not flushed.** After 8 MB of bulk writes the node syncs one block of a nameless file, which empties the disk's cache, and after 8 more the writers wait for that. The flush's time is charged to the background: a write into a cache takes none, so a tenth of it was no limit. While the logs' syncs are late, the background rests as long again.
3. **A wake counts from its admission,** not from its first read. The background stands still for its first 300 ms, at most once in 2 s, and otherwise has its tenth.
4. **Streams pause.** Beside the faults of a wake that has not answered, the streams of stacks that have answered read for a third of the time. The slices go by the clock, since a timer is coarser than a read.
5. **Nothing starves, and nothing blocks.** Working sets that filled the lane had kept every chore out for good; one now gets in each 100 ms. A chore in flight no longer counts against working sets.
6. **Nodes of one disk and cluster share what they know,** in 256 bytes of `/dev/shm`: who has lately read, faulted or begun to wake.

An image also stops at the disk's last 32 MB, once it has written 8. A standby copy that nobody waits for leaves as much free as it takes, and a first one goes to the replica with a quarter more room.

## What it gains and costs

    tidelab bench beside --wakes 48 --time-limit 65s --seed $seed

One Node stack of 512 MB at a time is woken by six requests on new routes, beside a neighbour of 2 GB. Four nodes shared one disk of 2.5 GB/s, on a quiet machine. The three builds ran in rotation, with seeds 40700 to 40702. No answer was wrong.
The changes are those of `38439bcd`, which stood still for 500 ms.

| Mean of each run; slowest, ms | `d798bb0e` | Without 4 and 6 | All |
|---|---|---|---|
| Alone | 443, 472, 474; 555 | 409, 416, 425; 478 | 450, 412, 436; 492 |
| Beside a save | 457, 418, 468; 502 | 485, 486, 468; 589 | 459, 470, 442; 536 |
| … its standby copy, and the deletions | 544, 446, 460; 655 | 460, 474, 460; 509 | 486, 448, 420; 543 |
| … a repair | 512, 592, 532; **748** | 434, 481, 483; 552 | 480, 482, 472; 538 |
| … a sweep: the first wake of each | **962, 959, 958** | 931, 912, 874 | 592, 651, 551; a second took 621 to 778 |
| The sweep itself | 1,103, 1,189, 1,190 | 1,230, 1,235, 1,543 | **2,104, 2,196, 1,760** |
| A save, s (six) | 3.7 to 6.2 | 3.3 to 8.5 | 3.5 to 6.7 |
| A copy, s | 5.6 to 9.8 | 5.6 to 8.7 | 5.6 to 7.6 |
| A repair, s | 8.3, 7.1, 7.3 | 7.3, 7.8, 6.8 | **11.0, 9.6, 10.0** |

Each cell has 18 wakes, but the sweep's 6 to 11. The claim took 4 to 6 ms at the median and at most 13 in every build; beside a sweep, 7 to 10 and at most 25. A quorum needs only one follower.

- **We expected saves to be the harm. On a good disk they were not,** since they already had their tenth. Standing still gains nothing that these runs can show.
- **Repair's harm is gone,** by the turns alone: 82 ms over a lone wake's mean before, and about 45 now, as for a save. We did not find what those 45 are.
- **A stream doubled the wake, and now adds two fifths.** That is a trade: the sweep loses about 400 ms for each wake that it meets, and the wake gains 350. We take it because a sweep is late in any case, and the wake need not be.
- **Sharing between nodes showed no gain here,** and makes a repair two fifths slower while wakes follow each other. Here only cheap work ran on the other nodes. It is meant for their streams, and for nodes that share few cores.

The bound on flushing has only a model, in `TestBulkWritesDoNotRunAheadOfWhatTheDiskSustains`: a disk that takes 1 GB/s and stores 80 MB/s, with five saves of 160 MB. Without any bound a sync would wait about 9 s.

| | A sync: median, slowest, ms | The saves, s |
|---|---|---|
| With the bound | 187, 247 | 10.0 |
| And resting while syncs are late | 72, 222 | 13.2 |

Giving saves only their tenth while syncs are late (`1a5337b0`) was dropped. On that disk a node's 10 GB of saves and copies would take 20 minutes, and they come every five.

## On two cores, and in a failover

These ran on a machine with a load of 50 and a disk in memory, so they show only large effects.

    tidelab bench small --quick --idle 0s --follow 2s --window 6s --wakes 30

| Seed | Wakes over 500 ms, of 30; the slowest: before | `14ed0eca` | `02dc149c` |
|---|---|---|---|
| 9302 | 6; 893 | 3; 855 | 2; 550 |
| 9303 | 8; 1,270 | | 4; 1,394 |
| 9304 | 2; 531 | 0; 444 | 1; 644 |
| 9305 | 5; 1,079 | 4; 1,310 | |
| 9306 | 8; 1,175 | | 4; 793 |

No request was refused. The empty cells, and a sixth seed, ended on a full disk that two runs shared. Late wakes about halved, but **the slowest are as slow, and miss 500 ms.** In an earlier run they waited for processors: in the rebuild, in whole loads and in the app itself.
`02dc149c` also counts the other nodes' wakes against a whole load, and on four cores or fewer puts a save off for any wake. It could not be told from the build before it, and was reverted.

Two short `failover`s on four cores woke 26 of the dead node's sleepers, with heaps of 8 to 256 MB. None was missed, the slowest took 655 ms, and two took over 500. Those two spent 116 and 230 ms in finding a new home, and 67 and 83 in its claim.

## In a quick storm

`full-storm --quick --wakes 42 --time-limit 35s` ran on a quiet machine, with three seeds in rotating order. The runs marked * met a busy host.

| ms | Before (`9316f832`) | After, without the pauses of streams | After (`2580fc7f`) |
|---|---|---|---|
| Wakes: p50 | 140, 173*, 145 | 151, 123, 163 | 137, 207*, 160 |
| … slowest | 271, 359*, 403 | 268, 279, 357 | 259, 635*, 348 |
| Next requests: slowest | 164, 279*, 2,117 | 171, 156, 1,970 | **972**, 266*, 1,983 |

**It shows no gain,** with 14 to 28 wakes a run. The pauses may have made seven next requests of one run late. One seed has a next request of 2 s in all three, which was not traced.
In `failover`, with light heaps, the dead node's sleepers took at most 414, 970* and 761 ms, and its awake stacks 2.1, 7.0* and 1.7 s.

## Streaming from the standby's disk: not built

In a fleet the standby's disk is idle, and could carry a stack's stream while the home's serves its faults. But the disk is not what limits a stream.

| For random bytes | 512 MB | 2 GB |
|---|---|---|
| From the home's disk, at 2.5 GB/s | 215 ms | 860 |
| Over 10 Gbit/s, were nothing else on it | 430 | 1,720 |
| Over 25 Gbit/s | 170 | 690 |
| Processors to check and place it, at 0.6 ms a MB | 310 | 1,230 |
| … and for TLS and TCP at the home, estimated at 0.5 more | 560 | 2,250 |

The chain that it would replace takes about 430 ms. A stream spares the faults on the part of the heap that it has brought by then. With 512 MB and 10 Gbit/s that is about a third of them, and with 2 GB a tenth, before the cores that it takes from the app.
Measured, streaming 2 GB at once from the home's own disk made such a wake slower, 700 ms against 430, for three times the processor time. The link would also hold the claim and the commit behind the stream, and each wake would load a second node.
So it could pay only for the smallest heaps on the quickest links, which the home's own disk streams as soon.

**Tests.** `TestACopyReachesTheDiskAsItComes`; `chores_test.go`, `files_test.go` and `board_test.go` in `internal/pace`, `TestAnImageThatDoesNotFitLeavesRoomForTheLogs` and `TestAFirstCopyGoesToTheReplicaWithClearlyMoreRoom`.
