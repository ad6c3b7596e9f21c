# Pricing loads and streams by large reads

Topic: Memory. Why a large heap can fault for three seconds without being streamed, and what whole loads cost on a capped disk; two of the changes tried are in. Stands: yes.

**Problem.** Beside `193cba1`, [`slow-disk`'s median is 2.2 times as long](choosing-whole-loads.md), the p90 of `lone` and `burst` 1.4 to 1.5 times, and [`full-storm`'s slowest next request](../runs/storms-of-ff301f88.md) up to 2.8 s.

**Decision.** S and Q are in. [Together](#s-and-q-together) they leave `mixed-storm` no worse, and large heaps take fewer faults in each of three pairs. **No gain in waits is shown, and the slowest next requests are not cured.** V and C are the next to try.

## The options

Commit `90cc1a51` has the switches, a log of every fault and choice, and `exp/run.sh`. `89112f6f` adds Q, and the runs that were not made, in `exp/run4.sh`.

| | Change | Without a switch |
|---|---|---|
| P | No whole loads. It only bounds what a better choice can gain | |
| S | Price a load by what the working sets' and streams' reads have taken, not at four times the speed of all reads | `696bf849`, with a test |
| R | Price the stream of a process's rest so too | |
| Q | R, but only once a chain has lost half a second, so that small heaps are not streamed sooner. Timed only with S | `03dd9963`, with a test; needs S |
| V | Guess that paging a server costs a quarter as much. PostgreSQL's paged wakes had about 30 faults, or 9 ms, against a guess of 40 to 60 | `0249d7a4` |
| C | Each other wake loses a load's whole time, not half | `0302e722` |
| F | A part's first paged wake counts half in its toll | |
| H | Expect no more faults on raw pages than have come, as [skeleton](skeleton.md) proposed | `da670dd0` |

## The slowest next requests

`full-storm --quick --wakes 21 --floor 0` ran with and without R, in turn, with seeds 55101 and 55102: only two pairs. Three nodes had 8 cores each, which waited 0.2 s for their host in the first pair and 41 s in the second. Milliseconds:

| | As it is | R |
|---|---|---|
| p50 | 194, 211 | 163, 216 |
| p90 | 320, 377 | 295, 408 |
| Slowest wake | 2,047, 527 | 458, 589 |
| Next requests: p90 | 262, 199 | 183, 359 |
| … slowest; how many over 500 ms | 386, 1,727; 0, 1 | 311, 573; 0, 3 |
| The longest chain: faults | 8,089, 8,824 | 5,416, 5,120 |
| … when its stream began | Never | 1,057, 1,648 |

In every run the longest chain was in a heap of 2 GB. After its first half second it is up to 4,500 faults a second, on scattered raw pages, with hardly a window. We take it for a collection's marking, but did not trace the runtime.

**Such a chain raises its own price.** The rest is streamed once the faults have cost as much as that would. The price of a page comes from all reads, each counted as 64 KB more than it is.
So while lone reads of 130 µs are most of the disk's work, a page seems to cost 8 µs. In the two chains it rose from 4 or 5 µs to 7 and 10, where a stream takes about 1.3.
Streaming 2 GB then seems to take 4 to 5 s, and the chain never gets there. The two streams of 2 GB whose ends were logged took 0.6 and 0.7 s.

R shortens the worst wait in both pairs. In the second it also streamed a heap of 1.2 GB that had done without, and more next requests were slow.

## The slow disk, bursts and lone wakes

Five variants ran side by side, each with its three nodes on six cores, with [the earlier sizes](../runs/what-whole-loads-cost.md) and seeds 55101 to 55103. No request was missed.
**That was a mistake:** the cores waited 22, 97 and 106 s for their host, the variants shared a disk, and a burst took over twice its usual time. Trust the bytes, and only large differences in time. Milliseconds:

| | As it is | P | S | V, F | S, V, F, H, C |
|---|---|---|---|---|---|
| `slow-disk`, 38 wakes: p50 | 299, 341, 392 | 233, 207, 332 | 299, 305, 391 | 272, 353, 307 | 177, 304, 278 |
| … p90 | 545, 672, 832 | 536, 715, 618 | 716, 750, 971 | 783, 768, 801 | 431, 630, 898 |
| … MB read by the answer | 27, 30, 27 | 23, 23, 24 | 24, 26, 27 | 25, 26, 29 | 22, 24, 22 |
| `burst` of 16, 32 wakes: p50 | 352, 408, 420 | 312, 244, 413 | 269, 279, 353 | 339, 402, 483 | 259, 390, 316 |
| … p90 | 411, 605, 719 | 340, 342, 552 | 408, 439, 582 | 421, 564, 798 | 484, 518, 409 |
| … MB read by the answer | 18, 20, 21 | 7, 8, 8 | 16, 16, 19 | 19, 17, 17 | 12, 13, 13 |
| `lone`, 15 wakes: p50 | 45, 99, 75 | 57, 67, 60 | 49, 129, 67 | 57, 110, 89 | 48, 126, 64 |
| … p90 | 50, 185, 172 | 92, 205, 100 | 65, 231, 219 | 93, 189, 129 | 117, 230, 181 |

- **Whole loads are only a part of `slow-disk`'s gap.** Without any, the median is 0.6 to 0.85 of today's, where `193cba1`'s was 0.46 in other runs.
- **The next suspect is the streams.** Counted on an overloaded machine, a storm of 19 wakes without whole loads still began about 20. With the working sets' second halves they read 210 to 290 MB: nearly half of its bytes, and a second of that disk. No run was made without them.
- **A wrong guess: that the load's price was the cause.** S alone gains nothing there. Perhaps it learns too late, since the scenario restarts the nodes before its first storm. It helps `burst`'s median in all three runs.
- **V and F show no gain** by themselves. `lone` says nothing: on six cores it read only 7 to 12 MB a wake in every variant, so the whole loads that spoil its p90 hardly came up.
- **H fails a test of the policy:** 700 touches in 32 MB take 408 faults, where the limit is 233. So how much of the last column's gain can be had without it is not known.

## S and Q together

`8dbde53a` and `2d196383` ran in turn on a quiet machine of 32 cores, with seeds 58301 to 58303. The storms were `--quick`, and the bursts had heaps of up to 128 MB. No request was missed. Milliseconds:

| | Without | With |
|---|---|---|
| `mixed-storm`, 184 wakes: p50 | 66, 67, 79 | 67, 66, 63 |
| … pooled p90, p99, slowest | 145, 241, 531 | 132, 240, 569 |
| `full-storm`, 21 wakes: p50 | 174, 185, 150 | 149, 159, 154 |
| … slowest | 644, 2,061, 430 | 680, 1,426, 363 |
| … faults to the disk, a wake | 537, 739, 481 | 523, 567, 437 |
| … next requests: p90 | 190, 181, 166 | 210, 194, 252 |
| … the slowest of them | 729, 1,740, 261 | 291, 1,114, 2,042 |
| `burst` of 16, 48 wakes: p50 | 162, 144, 175 | 160, 159, 165 |
| … p90 | 252, 259, 234 | 206, 239, 251 |

The gain in `burst`'s median did not repeat, so it belonged to the crowded machine. The next requests' p90 is higher in all three pairs of `full-storm`: that may be what the earlier streams cost.
One of them still took 2 s, and it was not traced.

## What the slowest 1% still wait for

Nothing has changed [there](../runs/storms-of-ff301f88.md#what-the-new-codes-slowest-wakes-wait-for): in `mixed-storm`, three fifths of their wait is the app's faults. Those are [mostly the requests' own records](skeleton.md#what-the-pages-are), in chains too short for Q.
With R the long chain in 2 GB still lasts 1.8 to 2.7 s, though requests need not wait for all of it.

## Knowing a collection sooner

A collection of 1 GB brought windows for 400 ms, at a seventh of a stream's speed, before the rest was streamed. It goes from chunk to chunk at random, so it was not taken for a scan.
But it catches up with its windows: it faults on a second page while the first is still being answered. Page loads of Node and Python did that at most three times in 78 wakes, and Go's 4 times at the median and once 165.
So after 48 such windows in a burst, whole windows count fourfold, as a scan's do.

| Windows before the stream, two wakes each | Without | With |
|---|---|---|
| Node, a read of every object | 744 | 389, 444 |
| Node, a collection | 932 | 565, 1,119 |
| Go, a collection | 1,190, 1,660 | 579, 791 |
| Go, a read of every object | 344, 407 | 379, 446 |

Where one figure stands, the log did not show the other wake's start. The machine was too busy to time them, so **no gain in the wait is shown.** The test is `TestAProcessThatCatchesUpWithItsWindowsIsStreamedSooner`.
