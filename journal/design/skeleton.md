# Chains of faults in a large heap

Topic: Memory. What the chains in heaps of 512 MB to 2 GB are made of; pages that pack are bought by ranges, and an allocator's chunks whole. Stands: yes.

**Problem.** [The full-size storm](../runs/storms-beside-193cba1.md) misses 500 ms on chains of 1,400 to 2,900 faults, in heaps that are too large to load whole.

## What the pages are

We logged every fault of nine wakes of Node with 1 GB, and Python and Go with 512 MB: its address, its place on the disk, and whether its page packs. Those that pack, the **skeleton**, hold pointers and small objects.
They are 10 to 15% of such a heap, and a layer's index says which they are.

| Kind | How it shows | Why no working set has it |
|---|---|---|
| A record's body | One raw page, anywhere | A request reads 232 records of an eighth of the heap. Six at once meet two to five routes that the stack has never served, and 32 records of each are drawn afresh |
| The way to it, in Python | An array and two small objects, which pack, in arenas of their own | The same |
| … in Go | An array, two pages of pointers in every 56, and a key among 255 others, which does not pack | The same |
| … in Node | A page that packs, about one in 16, all over the heap | The same |
| V8 working through a chunk | Three or four neighbouring pages in every 16 of one 256 KB chunk, then any other chunk: about ten faults each. It was most of the longest chain. We take it for the free lists, used as objects are promoted | They are other chunks each time |

So the chains are mostly the requests' own data, which nothing seen before the sleep predicts. The benchmark's fixed records follow a constant stride, but only because it hashes so; we did not build a detector for that.

## The rules

- **Faults on the skeleton are counted apart,** and buy the skeleton of a range of 1 to 64 MB, in many reads beside the process. Before, they made a range look dense, and so bought windows of bodies, each in a fault of its own.
- **Windows are aligned in memory.** V8's chunk heads are stored apart, so a window that was aligned on the disk straddled two chunks.
- **The third fault in a chunk brings all of it.** If the next chunks go the same way, up to eight are brought at their first fault before one is tried again.

## In a storm

`full-storm --quick --wakes 21 --floor 0` on a quiet 32-core machine, with the fresh seeds 9301 to 9303. One crowd was deployed once and copied before each run, so each has its first wakes, on nodes that have just started.
That is kinder than deploying anew: compare only within the table. Commit `05574950` has the switches, the log and `exp/run.sh`. Nothing missed or was wrong. Milliseconds:

| | Before | The three rules | … and the four below |
|---|---|---|---|
| p50 | 167, 130, 170 | 169, 133, 139 | 162, 127, 198 |
| Second slowest | 393, 413, 403 | 308, 454, 290 | 297, 303, 647 |
| Slowest | 493, 552, 432 | 367, **1,622**, 386 | 368, 433, 698 |
| Slowest next request | 256, 256, 732 | 482, 190, 596 | 194, 515, 1,369 |
| Faults on the disk, a wake | 635, 513, 527 | 555, 565, 464 | 580, 436, 516 |
| CPU a wake | 873, 685, 794 | 848, 867, 782 | 871, 755, 1,026 |
| MB read a wake | 300, 115, 128 | 153, 300, 128 | 206, 148, 112 |

The last run's cores waited 18 s for their host, and no other's for over 0.6 s. The runs share their requests, so like wakes can be paired. All these are six requests at once:

| | Wait, before → after | Faults | … on the skeleton |
|---|---|---|---|
| Python, 512 MB | 493 → 367, 299 → 259, 314 → 238 | 1,464 → 1,397, 788 → 648, 1,025 → 883 | 384 → 253, 305 → 215, 350 → 226 |
| Python, 1 GB | 393 → 303, 413 → 312, 348 → 284 | 1,229 → 966, 1,284 → 1,004, 905 → 741 | 527 → 305, 552 → 287, 425 → 219 |
| Node, 512 MB | 552 → 454 | 1,751 → 1,346 | 708 → 278 |
| Go, 1 GB, on six threads | 335 → 308, 309 → 302 | 1,973 → 1,792, 1,982 → 1,800 | 870 → 257, 875 → 250 |

So a chain on one thread is about a fifth shorter, partly since three quarters of its windows are gone: one takes 300 µs to read, and a page 160. The rules were not timed apart, and the chunk rule's own gain is not shown.
**The tail is not shown to be better.** The wake of 1,622 ms was one request to Node with 2 GB that read all of it, so it was a full collection. Whether one falls into a wake depends on V8's timers; we did not prove that the rules had no part in it.

| Left out, timed only together | Why |
|---|---|
| Expect no more faults on raw pages than have come, in place of four times as many | Go read 60 to 70 MB in place of 150 to 170, and answered 50 ms sooner, with more faults. Untried on small heaps. **Try this first** |
| Price the stream at a quarter of `pace`'s page, but no less than 2.5 GB/s | On a quiet machine `pace` said 2 to 6 µs a page, where the truth is 1.3. Ten times the truth shows only on a busy one |
| Poll for the next fault although other stacks are active | Python's chains took as long |
| Keep streams to two reads while others fault | The next requests were worse in two runs of three |

## The roofline, and what the slowest wakes wait for

| | Floor | Now | Next |
|---|---|---|---|
| Six requests on one thread: about 1,150 bodies | 130 ms, at 113 µs a read | 370 to 450: a read of 120 to 190 µs, 27 to install, about 90 outside the pager, and 250 faults on the skeleton | The hand-over. Node's skeleton lies one page to a read, so a save could lay it side by side; estimated, that spares a third of its faults for 80 ms of CPU a GB |
| Any chain beside other stacks' streams or whole loads | The same | A read takes 350 to 590 µs | Order at the disk |
| A full collection of 2 GB | 680 ms, at 3.1 GB/s | 1,622, with 1,950 windows | No pager meets 500 ms here. The collection would have to come before the sleep |

## Earlier: the whole skeleton at once

Each variant ran beside the base with the same seed: 12 wakes of Node, Python and Go with 384 to 768 MB of random records, on one node. The load was over 100 on 32 cores, so only the counts mean much.

| Variant | Commit | Faults on the disk | … of the worst tenth | MB read | MB held | CPU, ms |
|---|---|---|---|---|---|---|
| The base, twice | | 571, 573 | 1,288, 1,342 | 36, 36 | 63, 64 | 474, 434 |
| Load the skeleton once its faults have cost half as much, at the policy's prices | `27a601f6` | 564 | 1,214 | 39 | 71 | 576 |
| Price a window's pages as a large read's: a quarter of before | `42cad4e0` | 493 | 1,048 | 87 | 113 | 443 |
| Both | `42cad4e0` | 460 | 1,024 | 84 | 123 | 521 |
| **From 64 such faults on, load it if the node's backlog lets it end within four times their cost** | `be10f2f5`; with its test, as one commit, `3621a8fc` | 429 | 822 | 44 | 89 | 480 |

The two middle rows ran beside each other, and not beside the base.

- **A wrong guess:** that two thirds of the faults are on the skeleton, as in a prototype without windows. Counted, it was 47%.
- **The policy's prices kept the first rule from firing.** They come from small reads, which make a byte look ten times as dear as in a stream. The loads' own book has the true price.
- **Cheaper windows** save a fifth of the faults, and more than double the bytes. That storm already takes four fifths of the disk.
- **Single requests gained little** from the last variant: they were nearly over when the load was.
