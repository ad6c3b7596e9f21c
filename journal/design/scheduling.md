# One estimate for each resource, and one decision on moving

Topic: Speed under load. One estimate for each resource, and one rule for moving a stack. Stands: yes.

It replaces the rules of [pacing.md](pacing.md) and [slow-home.md](slow-home.md) for when a stack moves. The door and the disk's two queues stand.

**Problem.** On two-core machines a storm of 15 wakes had a p99 of over 3 s, and requests were refused because "the disk had no room". Idle, that disk answers in 76 µs.
And `stack` had five detectors of a slow disk, each with its own thresholds, none of which could be tried without a cluster.

## What a two-core machine is short of

`c14f7b6` on six two-core machines, three nodes and 15 stacks each, three storms: p50 439 ms, p90 2,332, and 5 wakes and 104 later requests refused.
In a storm's first seconds 20 to 40 threads were runnable, and the processors waited for the disk 1% of the time. `perf` over the first 3 s of one machine, in ms of 5,560:

| | First storm | Third |
|---|---|---|
| The programs themselves | 735 | 1,081 |
| Serving faults | 665 | 571 |
| Zeroing fresh huge pages, for reading ahead | 638 | 0 |
| Raft and peer connections | 502 | 431 |
| Saves | 475 | 424 |
| The test network's tunnel | 339 | 383 |
| Loading whole processes | 335 | 108 |
| Go's scheduler | 264 | 248 |
| Rebuilding, with working sets | 284 | 196 |
| Idle | 797 | 1,532 |

Three mistakes followed from having no idea of the processors.

1. **The disk was blamed.** A read's time included its thread's wait to run again, up to 5 ms. So the disk seemed to do a few hundred requests a second, the door shut, and its hold fell to 1 s.
2. **The cure made it worse.** A disk that seemed congested had each fault read 16 to 64 pages, which cost processor time.
3. **The background's tenth was no limit.** After each write a save waited nine times as long as the write had taken. A fast disk writes 1 MB in 0.5 ms, and packing it takes 4 ms, so the save ran flat out.

## Telling the two apart

| Option | Verdict |
|---|---|
| The block device's own counters | They miss a cgroup's cap, which holds requests before they are counted |
| The quickest recent reads, as BBR takes the least round trip | A capped disk serves hundreds at full speed and then pauses, so its quickest reads are a fast disk's |
| The reading thread's run-queue delay, from `schedstat`, before and after | Exact, but two more file reads for each sample, it needs the read to begin and end on one thread, and it misses the wait for a slot in Go's scheduler |
| The machine's processor pressure, read at most every 50 ms | Chosen. It also sees tenants and other nodes. At full pressure the first 10 ms of each silence of the disk are not its fault |

The first version credited a request that the processors had hidden with the disk's *present* estimate. That has no way down: at full pressure each longer stall adds to it for good. It now gets a good disk's time.
It also took the 10 ms off each *accounting*, and the door asks every 10 ms, so a hung disk would have been invisible under load. It is now taken off each silence.

The price: a disk that is evenly slow, under 10 ms a request, is underestimated for as long as the processors are short too.

Replica copies asked for a turn and gave it back at once, so the disk seemed to move any number of bytes in no time. Their turns are no longer measured.

## Moving

The five detectors were: the log is a second behind; a crowd waits for slow syncs or pages; a read hangs; a claim or hand-over is slow beside a quicker peer; a wake expects a delay.
All ask whether to go on paying rent or to buy: has waiting cost as much as the move would, and is another node clearly quicker? Only the cost of the move differs, with the stack's phase.
So there is one table of four phases, one pure `decide`, and one sampler for a stack that serves.

| Tried | Result |
|---|---|
| Take the delay from the measured syncs alone | The throttled-disk fault test never moved its stack. A wait can lie outside the sync, as a capped write's does. The log's own lag behind the others shows all of them, and is a comparison already |
| Count polls, not time, within a sample | At a load average of 35, 25 polls of 10 ms took 400, and a move came after 6.5 s. Samples are still counted, so that a paused node gives nothing up |
| One product, requests times the disk's delay, in place of "a crowd or a standstill" (`f8cb201`) | Neater, and two simulated fault tests failed. A crowd stayed on syncs of 45 ms, and four requests left a disk on which only another stack's read hung |
| Let any stack leave after 1 s once another has left | One request was then enough to cost a stack its cache. It is for crowds only, as before |

Idle stacks no longer append probe entries to their logs.

## What it gained

`small` on four or five two-core machines, a new crowd's first two storms, 30 wakes a machine. Each row is one run, and the hosts drift by more than the rows differ in their medians.

| Code | p50 by machine, ms | Slowest by machine | Refused |
|---|---|---|---|
| `c14f7b6`, three storms, other machines | 386 to 657 | 3,079 to 5,249 | 5 wakes and 104 later requests, of 225 and 5,387 |
| This entry's changes alone (`0af2ac0`), beside one machine that was far slower | 408 to 692 | 2,184 to 6,674 | No wake; 8 of one machine's 749 later requests |
| With the first version of the new paging policy (`133b047`) | 373 to 533 | 2,512 to 4,284 | None |
| With faults priced without their wait for a processor (`acb6f58`) | 554 to 741 | 2,711 to 2,916 | None |

So it ended the refusals of wakes and did not shorten the waits. With the new policy, saves took 123 and 169 ms of a storm's first 3 s, against 475; alone, the entry's changes left them at 451.
The machine is simply full: the programs and the tunnel take a third of it, and no order of service makes the rest smaller.

Two more mistakes showed in those runs.

- Waits for a processor pass 10 ms on a shared host, so the door still refused after 1 s. The hold now lengthens with the usual pressure: short processors pass with the burst, and a slow disk does not.
- The pager was told a fault's whole time, queue included. Faults then seemed dear and bytes cheap, and the median wake read 76 MB where it had read 28. Reading ahead only hands that queue to other stacks. Without it, 35 to 42 MB.

Holding later requests behind older wakes, so that wakes finish one after another, was weighed and not built. A node sees only its own third of a machine's wakes, and the last of a burst ends no sooner.

## Estimates and queues

**What it knows.** The disk's speed comes from the reads and writes that it completes. The kernel says for what share of the time threads wait for a processor.
A brief wait for the disk counts against the processors to that extent, so a node that is short of them does not blame its disk.

**Who goes first.** The log and the volumes never queue. The disk gets a little work at a time from each of two queues:

| Queue | In this order |
|---|---|
| Faults | The stack whose request has waited longest |
| The rest | Working sets; reading ahead; boots, and hand-overs that requests wait for; saves, copies and compaction |

One stack for each core is rebuilt or booted at a time. While other stacks wake or fault, saves and copies get a small share of the disk and the processors.

## What each move costs

| The stack | A move costs | So it moves |
|---|---|---|
| Sleeps, and a standby has its images | A round trip | At once, if the wake would be about 100 ms slower here |
| Is being claimed | A withdrawn claim | After a moment, for a slow disk alone |
| Is ending an idle sleep, with requests held | A boot | After 2 s, for a slow disk alone, by a fresh sync on each replica |
| Is being saved or copied in a planned step | A boot and its cache | Not for that wait |
| Serves | A boot, its cache and its open requests | After 4 s, for a slow disk alone, and only if a crowd waits or a step stands still |
