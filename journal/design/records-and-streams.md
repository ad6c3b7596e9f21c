# One stack's guesses slowed the others

Topic: Speed under load. A page load's scattered records buy no windows and no stream in a large heap, and a stream keeps to one large read while another stack faults. It costs a slow disk 6 to 15% at the median.

## The problem

A study of `53947997`, by a model, logged every fault of `full-storm`. The policy took a request's scattered records as a reason to stream its whole heap: 180 MB a wake, where 38 would do. The disk serves in the order of arrival, so every other chain of faults then waited behind that stream.

| A small read beside | µs | Bulk, GB/s |
|---|---|---|
| Nothing | 62 to 96 | |
| Six reads of 512 KB, as one stream makes | 610 | 5.0 |
| One of 512 KB | 150 | 2.6 |
| Three writes of 512 KB, as one save makes | 373 | 4.2 |

Six requests on new routes are about 1,300 reads in a row, so that difference is the tail.

## The changes

| | Rule | Stands |
|---|---|---|
| Records | In a process that lacks over 256 MB, faults on pages that do not pack get no windows, and a burst's first 1,500 do not count towards a stream. A crowd's do | Yes |
| Queue | Once there are 1,500, all of them count, since that is a queue of requests and no page load | Yes, but [a page load may have more](threads-abreast.md) |
| One read | For 3 ms after a stack's fault, other stacks' bulk has one large read in flight | Yes |
| Counting | A store's missing pages are counted at every 32nd fault. Each count took 6 µs a GB, under a lock | Yes |
| Skeleton | With several requests waiting, a large heap's skeleton is bought sooner | No: `f25c8105` |

The study timed them in turn on one copied crowd of `full-storm`, with four paired seeds and 56 wakes each. Steal spoiled one run of the base.

| | Base | With records | With one read too |
|---|---|---|---|
| Slowest of each run, ms | 698, 673, 1,304, 603 | 702, 378, 513, 498 | 662, 343, 436, 473 |
| Mean of six at once, ms | 629 | 419 | 385 |
| MB read a wake | 180 | 38 | 36 |
| A fault's read, µs | 285 | 156 | 138 |

Without the queue's rule, 111 of 527 next requests to Python with 1 GB took over 250 ms, and the slowest 1,545. With it and [the chores' changes](chores-at-a-wake.md) that was 75 and 797. Counting less often cut Go's time before a read from 115 to 50 µs, and its wait by 4 to 8%.
The skeleton's rule spared 5% of the faults, and no time beyond the noise, so it was taken out again.

## What they cost elsewhere

The study had not run the other scenarios. All ran on a quiet virtual machine with 32 AMD EPYC cores and one disk for three nodes, with three paired seeds. These are quick forms, with too few wakes for a p99. No answer was wrong.

    tidelab bench burst slow-disk --stacks 3 --heap-mb 512 --db-mb 32 --cache-mb 16 --idle 0s --rest 200ms --burst 16 --hot-wakes 16 --wakes 48 --train 0 --window 3s --follow 1s --time-limit 35s
    tidelab bench small --quick --idle 0s --follow 2s --window 8s --wakes 30
    tidelab bench variety --quick --wakes 26 --long-rest 0s
    tidelab bench mixed-storm --quick --wakes 92

| ms | `53947997` | All five, and the chores' two |
|---|---|---|
| `mixed-storm`: p90; slowest | 227, 314, 421; 751, 1,011, 906 | 148, 181, 179; 650, 416, 565 |
| … next requests, p99 | 230, 386, 377 | 86, 176, 231 |
| `burst`: p50; slowest | 208, 190, 195; 312, 300, 350 | 177, 169, 174; 309, 360, 288 |
| `slow-disk`: p50; refused wakes | 418, 443, 423; 2, 0, 2 | **511, 508, 489**; 3, 2, 1 |
| `variety`: p50; slowest | 110, 106, 139; 362, 329, 375 | **132, 116, 171; 456, 421, 446** |
| `small`: p50; slowest | 174, 192, 321; 554, 696, 848 | 247, 244, 263; 853, 1,022, 825 |

**Our first guess was that holding bulk reads back hurt `slow-disk`. It was wrong.** Each rule was then timed alone, on top of the counting and the chores' changes, in rotating order:

| ms | Neither | Records and queue | One read |
|---|---|---|---|
| `slow-disk`: p50 | 497, 436, 439 | **527, 463, 504** | 478, 437, 393 |
| … slowest that was answered | 1,558, 1,866, 1,718 | 1,682, 2,309, 2,926 | 1,894, 2,039, 1,871 |
| … over 500, of 57 | 28, 27, 26 | 29, 26, 29 | 27, 25, 16 |
| `mixed-storm`: slowest | 933, 292, 355 | **265, 248, 229** | 249, 296, 554 |
| … over 500, of 92 | 5, 0, 0 | 0, 0, 0 | 0, 0, 2 |
| `variety`: p50 | 151, 100, 145 | 147, 102, 121 | 135, 114, 127 |
| … slowest | 388, 298, 524 | 385, 441, 431 | 505, 301, 488 |

- The records' rule has the gain in a storm, and also the cost on a slow disk. There a request is dear and a page cheap, so a window that rarely helps may still pay.
- One read showed no gain in these small heaps. It stays for the study's four pairs of four at full size, which it won by 5 to 15%.
- `variety` does not tell the rules apart, so its loss above is the skeleton's rule or noise. `small` was not timed again.
- **The order matters.** In `mixed-storm` whichever ran third had the best p50 and p90, in all three seeds. In the first table the changed side always ran second, which may have flattered it. Rotate the order.

## Left

- [A capped disk](capped-disks.md) now has rules of its own, but its records still get no windows. Going by a full queue would not do: a fast disk's queue is full beside a stream, which is when the rule is needed.
- A node sees only its own faults, so a stream on another node of the same disk still slows them. Saves were not changed.
- Cutting bulk reads to 128 KB was slower in both of the study's pairs, as a request costs that disk about 20 µs. Spinning for a read, and serving a fault on its own core, each gained under a tenth, for a tenth to a sixth more processor time.

**Tests.** `TestAPageLoadsRecordsInALargeHeapBringNothingElse`, `TestRecordsBeyondAPageLoadCountFromTheFirst` and `TestAChainOfFaultsWaitsBehindOneReadOfAnotherStacksStream`. Each fails without its rule.
