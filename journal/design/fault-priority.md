# Keeping a chain of faults quick on busy cores

Topic: Memory. One pool of real-time threads serves faults, within a budget. Stands: yes.

**Problem.** A request that takes a thousand faults waits for each in turn. On idle cores one takes about 200 µs. In a storm the mean was 0.4 to 1.4 ms, with stalls of 4 to 10 ms,
while the median hardly moved. A fault wakes three threads: the pager for the message, the pager again for the disk, and the program. On busy cores each of those can wait for a tick of the scheduler, 4 ms here.

## What was tried

`go test ./internal/engine/pager -bench Chain`: 400 serial faults on a 1 GB heap, beside two spinning threads for each core. Those are the node's own, or other programs'.
A quiet 8-vCPU guest with Linux 7.3, on two of its cores. Each figure is the range of three alternating runs, in µs. The variants are in `35ede6e` and `f3c38b7`.

| Workers | Beside the node's threads: mean | p99 | Beside other programs: mean | p99 |
|---|---|---|---|---|
| Goroutines of each tree, as before | 531 to 860 | 9,100 to 10,700 | 598 to 865 | 9,100 to 10,300 |
| One pool for the node | 517 to 980 | 8,600 to 10,500 | 660 to 792 | 9,600 to 10,300 |
| … and a short time slice for the tenant | 541 to 962 | 8,700 to 11,000 | 662 to 1,265 | 9,200 to 10,300 |
| … and for all of the node too | 520 to 775 | 5,400 to 7,800 | 463 to 678 | 7,900 to 8,200 |
| Locked threads, nice -20, a 0.1 ms slice | 188 to 230 | 900 to 3,700 | 465 to 530 | 7,900 to 8,000 |
| `SCHED_FIFO` | 186 to **831** | 600 to 2,100 | 228 to 371 | 3,800 to 7,200 |
| **`SCHED_FIFO` with a timer and a budget** | 241 to 416 | 700 to 3,000 | 299 to 430 | 6,500 to 8,000 |

The last row is from a later set of runs on a busier host, in which the first row's means were 626 to 918 and 519 to 1,129. On eight cores they fell from 1,101 to 1,468 µs to 219 to 401, and from 1,293 to 1,743 to 334 to 529.

Nice counts only inside the node's own scheduling group, so it does little against tenants. The stalls that are left are most likely the program's own turn, which is its fair share.

We did not build the fastest variant on idle cores, which narrows the faulting thread's affinity around the copy. A prototype let programs see the narrowed mask in up to a quarter of their faults.

## Real-time threads in Go

The 831 above is one stall of a second, in which the node used two seconds of processor time. It came in two runs of six. We take it to be Go's runtime, which spins with `sched_yield` while it waits for another
thread, and a real-time thread does not yield to an ordinary one. Only the kernel's own throttle ended it.

| Way out | Verdict |
|---|---|
| A watchdog goroutine, or `RLIMIT_RTTIME` with `os/signal` | Both need the runtime, which is what is stuck |
| `SCHED_DEADLINE`, which has a budget built in | Refused under `taskset` |
| **A timer on the thread's processor time, and a signal handler in assembly that demotes it** | Chosen. Restarting the timer for each fault also tells what that fault cost, which is what the budgets are charged |

A tenant can fault or call `madvise` without end, so each tree and the whole node have a token bucket. When either is empty, the tree's descriptor is armed in a second pool, of ordinary threads.

Our first figures were wrong, with stalls of 70 ms for every variant: the benchmark ran with as many of Go's slots as cores, and the workers queued for those. A node has four for each core.

## In the product

`tidelab bench small --quick --wakes 45` under `taskset` on two cores of that guest, alternating, in ms:

| | First response: p50 | p90 | Slowest | Next requests: p50 | p90 | p99 |
|---|---|---|---|---|---|---|
| Before the pool | 476, 774, 947 | 1,451, 1,714, 2,624 | 2,848, 4,108, 2,947 | 57, 145, 164 | 371, 1,492, 1,554 | 1,755, 2,821, 2,600 |
| Real-time workers | 340, 426, 417 | 910, 1,196, 1,637 | 1,492, 1,738, 3,222 | 26, 66, 58 | 139, 534, 810 | 1,011, 1,543, 3,020 |

The host grew busier from pair to pair, and in the third pair the tail was no better. The second row also has the shorter scan below, and a larger burst for the node than was shipped: 50 ms a core against 20.

## Polling

[Spinning through a chain](chains-without-sleeping.md) has since replaced this.

Workers used to poll for 80 µs before they slept. On eight busy cores that made a chain slower by half or more, so we took it out, and idle cores then lost about 60 µs a fault, in three runs of three.
It is back, but only while the kernel reports little pressure on the processors. On eight idle cores of a noisy host, alternating:

| | Median fault, µs | The node's CPU a fault, µs | `unseen` with 512 MB heaps: p50, ms | Slowest of 40 |
|---|---|---|---|---|
| Sleep at once | 294, 302, 254, 270, 289 | 213, 197, 187, 187, 202 | 780, 562, 394 | 2,006, 1,602, 674 |
| Poll | 209, 263, 228, 227, 334 | 225, 288, 254, 240, 355 | 709, 259, 329 | 3,109, 425, 585 |

So a fault on idle cores costs what it did. Its floor, one wake-up less, needs the program's affinity.

## What we left

Reading a message takes the space's lock, so a fault can wait for copies that are under way. That was 4 to 8 µs a fault on busy cores. Reading without the lock is safe only if the message is
sure to be a fault, and a signal can withdraw one.

## The scan in a save

Markers in every process made the kernel's walk of the page tables longer. A save now skips long runs that are sure to be pending, and walks bitmaps by words. For a 1 GB heap with 300 changed pages, on a busy machine:

| | ms |
|---|---|
| `c14f7b6`, without markers | 2.1, 2.8, 2.8 |
| With markers | 5.7, 6.8, 6.5 |
| With markers, skipping | 1.5, 1.1, 1.5 |

## The pool as built

One pool of workers serves all of a node's parts, each fault on the thread that read it. The workers are real-time threads, so on busy cores a fault does not wait for a processor.
Each part has a budget of that time, and all together get at most half of each core. Beyond either, ordinary threads take over.
A fault lends its priority to the copies that it must wait for, and queues for the disk only when other faults fill that.
