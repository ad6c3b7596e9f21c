# Shortening a chain of faults

**Problem.** The slowest wakes are chains of 600 to 2,000 faults, and [two rounds of policy](paging-policy.md) had not shortened them. This time we timed every step of every fault on real nodes first,
with a throwaway patch that also switched variants from storm to storm.

All figures are from 8-vCPU guests with Linux 7.3, with three nodes and the client on one. Their hosts were shared: one storm differs from the next by a quarter, in all its wakes at once.
So in the later runs each variant met the same plan of wakes, and "0.9" below is the geometric mean of paired waits, for the lighter half, the next three tenths and the heaviest fifth.
One such figure is good to about 0.1, and only a sign that holds on several machines says anything.

## Where a fault's time went

At `5369cf9`, in µs, for the faults of the app:

| | Alone, on a new route: median | Mean | In a storm: median | Mean | The limit |
|---|---|---|---|---|---|
| From one answer to the next fault's start | 45, with polling | 88 | 79 | 228 | About 20 |
| … of that, waiting for the space's lock | 0 | | 0 | 55 | 0 |
| Reading a page | 125 | 169 | 184 | 331 | 70 |
| Reading 256 KB around it | 191 | 303 | 277 | 572 | 100 |
| Copying it in, and waking the thread | 19 | 24 | 21 | 60 | 5 |

Half of a storm's time in faults is in the tails, and so comes from interference: with the process's own read-ahead, with other stacks', and with the host.

## Serving a fault where it happened

A fault roused four idle processors: the worker's, the disk's, the worker's again, and the program's. Each takes a guest about 30 µs. Moving the worker to the program's processor
is not enough, because Linux then wakes the program on another, idle one. The known cure narrows the program's affinity for a moment, and [programs can see that](fault-priority.md).

But the scheduler counts a processor as idle if it runs only `SCHED_IDLE` threads. So the worker fills the page without waking anyone, and leaves the wake-up to such a thread on the same processor. A C program, one chain, µs:

| | From memory: wait | CPU | From the disk: wait | CPU |
|---|---|---|---|---|
| A real-time worker anywhere | 70 | 52 | 221 | 115 |
| Narrowing the affinity | 19 | 21 | 142 | 71 |
| **An idle thread wakes it** | 15 | 18 | 132 | 65 |

- **The idle thread may starve,** so it cannot be a goroutine: it would hold up a collection, or a lock. It is a bare thread that runs a few lines of assembly. A worker that has heard nothing for 150 µs wakes the program itself.
  A call that still waits shows that the processor is busy, and workers then wake directly, so there is no back-off to tune.
- **It is the last thread of a killed node,** and so frees the memory and the ports. Beside one busy loop that took over 12 s, as a second reader found. The helper that outlives a node now raises its priority.
- **The worker could have demoted itself** instead. With anything else to run there, it would lose the processor before it had made the call.
- **Where the program runs** is only in `/proc`. Through `os.Open` a look took 104 µs, and on a kept descriptor 32, so it is made once in eight faults.

In the product it gains less than in C. The gap between faults fell from 90 to 57 µs at the median, and from 125 to 85 on a busier host; a fault still makes eight system calls and three switches with cold caches.
Paired storms gave 0.94, 0.83 and 1.08, and two pairs of `variety` had means of 309 against 346 and 352 against 412 ms. One earlier, unpaired storm was 13% worse.
It replaces polling for the next fault, which gave the same gap but only to a stack that was alone.

**Keeping the processor awake.** While the read is under way the idle thread spins, so that the disk's answer need not rouse the processor. A read's median fell from 155 to 131 µs and its mean from 238 to 191.
`unseen` had a mean of 201 against 213 ms, for 8% more CPU. It is done only while the processors have room.

## Letting a stream run

A collection of 1 GB was installed at 1 GB/s, with two thirds of the processors idle. Copying in 100 pages took 250 µs of CPU and 1,700 µs on the clock.
Reading a message needs the space's lock, since it may be an event. So every fault stopped all eight copiers, and each came back through Go's scheduler.

| A full collection of 1 GB straight from sleep, Node and Go | The stream, ms | The wait, mean |
|---|---|---|
| Each fault takes the lock at once | 792 | 1,543 |
| … with 50 µs of timer slack instead of 1 ms, but for Go's monitor | 679 | 1,318 |
| **Messages are read only every 2 ms while it streams** | 450 | 1,066 |
| … every 4 ms, with 14 readers and twice the disk's queue | 351 | 958 |

What was shipped needs no notion of a stream: a fault takes the lock whenever it is free, and insists once in 2 ms. That gave 1,211 ms in a later run, on a disk that had slowed to 1.4 GB/s.

- **Spinning on both sides, with copies of 16 pages,** made it worse (1,038 against 683 ms for 256 MB). Go's scheduler sleeps for 3 µs before it steals a goroutine that was just made ready, and the node's timer slack makes that 1 ms.
- **Less slack** helps only there. `lone` and `unseen` were no quicker, and took 20 to 30% more CPU.
- **Reading faults without the lock** cannot be made exact. A signal can withdraw the fault that was seen, and the read then lets an event's sender go on under a copy.

## Fresh memory: a wrong guess, and a right one

Touching a page that the guest has given back to its host costs 19 µs, against 2.2. We expected installs to pay that, and planned a pool that would keep free memory from being given back. The profiles showed no need:
after a few large heaps have come and gone, 2 to 13 GB of the free memory lies in pieces too small to be given back, and small pages come from there.

Huge pages do not. The shelf lies in those, and gave them up after 30 s. In a storm on three machines, zeroing them was a quarter of the workers' time, in stalls of 8 ms.

| The shelf at the start of a storm | Paired waits, on two machines | A 256 KB read's p99, µs, on two |
|---|---|---|
| Given back | 1 | 4,700; 8,200 |
| Given back, and in small pages | 1.10, 1.04, 1.16; 1.09, 1.07, 1.21 | 5,300; 4,800 |
| **Kept** | 1.01, 0.86, 0.88; 0.98, 1.05, 0.98 | 2,400; 2,900 |

It is now kept for ten minutes. Filling it in advance would spare a node's first storm too, but would cost every idle node up to 256 MB.

## Bolder guesses, again

Timelines showed processes of 130 MB that took 450 faults and ended up loaded anyway. So we tried streaming a whole process once its faults, times the requests still waiting, had cost as much (`707db6e`).

| Variant | The heaviest fifth, in each run | Other effects |
|---|---|---|
| Whole processes, in storms | 1.35, 0.96, 1.44, 0.87, 1.14 | A third more bytes. Streamed pages teach the working set nothing |
| … in `variety` | 1.12, 0.93, 1.07 | Next requests were quicker in three runs of four |
| An install priced at 4 µs a page, which is what it takes, and not 10 | 0.90, 1.04, 1.03, 1.13 | `unseen` was no quicker, for a quarter more CPU |
| A third of the price for a page's bytes | Unpaired: a mean of 269 against 188 ms | Next requests waited for seconds |
| Twice that price, and reads of at most 256 KB | 1.10, 1.04 | A fifth fewer bytes |

None was kept as it stood. Over half of all small reads find more than 1 MB of guesses ahead of them at the disk, and then take twice as long. A guess that spares one fault slows the others by as much, which is why the landscape is flat.
The replay cannot show that, as it has one wake to itself.

Nor did it help to keep guesses to 600 KB in flight while other stacks fault. With a collection of 1.2 GB in every storm, the heaviest wakes were at 0.89, 1.08, 0.87 and 0.88 of the old code with that limit, and at 1.10, 0.91, 0.92 and 0.90 without.

## Bytes are cheap when nobody waits behind them

On two cores, where an even storm is mostly one wake at a time, the same bolder reading did pay: six requests had taken 1,657 disk faults on a heap of 128 MB, and read only 41 MB.
There the old prices made a fault's read count for *less* as processors grew short, and the shelf had only 48 MB. So the two results differ by whether anyone waits behind a guess.

A stack that has a fast disk to itself now pays a quarter of a byte's price, and the shelf has 64 MB for each core. Paired against the old prices:

| | Lighter half | Next | Heaviest fifth | Disk faults a wake |
|---|---|---|---|---|
| Even storms on six two-core machines, 630 wakes each way | 0.93 to 1.06 | 0.83 to 0.98 | 0.81 to 0.96 | 277 → 167 |
| Storms on two 8-core machines, 420 wakes | 0.95, 1.02 | 0.82, 0.89 | 1.02, 0.85 | 176 → 147 |
| `slow-disk`, on two machines | 1.24, 1.18 | 1.17, 1.06 | 1.18, 1.08 | 249 → 255 |

The mean of `unseen` fell from 197 to 182 ms, and that of `lone` rose from 60 to 66. For the sake of `lone` and `slow-disk`, the discount begins only after 128 faults, or fewer if several requests wait,
and only on a disk whose own time for a request is under 150 µs. That version was measured only as part of the release.

## The whole did not show these gains

Each change above won in turns on one set of kept stacks. But [new crowds on separate machines](../docs/performance.md#storms) gave a p99 of 660 ms, exactly as `c14f7b6` did beside it.
`5369cf9` gave 706 in two runs there. The next requests of `variety`, the full-size crowd and `slow-disk` were all worse than `c14f7b6`'s, and only `small` was better. We did not find out how much of that is these changes and how much was there before.

- **The trials were not the real work.** They idled for a second or two, so collections were cut off by sleeps and came again in each wake. That overweights streams. Nor did they have a first storm, or a tunnel.
- **A lone wake is still 10 ms slower** on a quiet host with Linux 6.18. About 4 ms is the wait for markers. Switching each of eight features off, in 30 wakes each, showed nothing above the noise.
  There the gap between faults was 83 µs with the idle thread, much more than in C.
- **`unseen` has a worse tail there**, 268 to 356 ms at p90 against 214 to 244.

The next comparison should switch variants inside the real storm, on the host that is steadiest.

## Smaller changes, not measured apart

- The working set is read by eight goroutines and installed by four. There was one for each of its 50 to 190 pieces, and growing their stacks took 3 ms a wake.
- An install of up to 16 pages is done by the fault's worker.
