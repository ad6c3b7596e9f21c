# No fault waits for an ordinary thread

Topic: Memory. A fault brings its window on its own thread, lends its priority to copies, and passes the disk's lock. Stands: yes.

**Problem.** Fault workers are [real-time threads](fault-priority.md), but they shared locks with ordinary ones, which lose their processor while they hold them.
A scheduler trace of storms at `193cba1` showed that a wake over 500 ms spent 323 of its 895 ms in faults that waited for the node's other threads, and 69 in faults that waited for the disk.
In a wake over 250 ms the shelf's lock took 66 ms, the space's 43 and the disk queue's 11. A prototype without them cut the slowest tenth to 0.42, but it raced with forks and unmaps, and had no queue for slow disks.

## What each change gains

One crowd was deployed once, and copied before each run, so every run has its true first storm and a second. Three nodes with 8 cores each on a quiet 32-core machine, no standbys, 92 wakes a run, and the same three seeds for each row.
Each row adds to the one above. No wake was missed. Milliseconds:

    tidelab bench storm --train 0 --stacks 3 --heap-mb 512 --db-mb 32 --cache-mb 16 --idle 0s --window 4s --follow 1s --wakes 92 --node-flag=--no-standby --keep --seed 71

| | p50 | Mean of the slowest tenth | Slowest | Next requests, p99 | Faults a wake | … over 2 ms | CPU a wake | MB resident |
|---|---|---|---|---|---|---|---|---|
| Before, `5ef847f4` | 123, 116, 188 | 554, 369, 1,042 | 805, 685, 2,275 | 657, 213, 999 | 364, 344, 404 | 21.8, 12.0, 48.2 | 393, 387, 470 | 46, 47, 50 |
| Windows and the stream, `98041486` | 115, 93, 122 | 319, 260, 391 | 413, 399, 1,030 | 147, 160, 220 | 261, 237, 250 | 5.4, 3.1, 5.7 | 392, 317, 352 | 59, 53, 62 |
| Lent priority, `e048083a` | 122, 85, 108 | 343, 221, 342 | 417, 411, 898 | 163, 131, 247 | 273, 231, 254 | 3.0, 0.7, 2.5 | 391, 304, 353 | 59, 53, 63 |
| Past the disk's lock, `cee3def9` | 109, 93, 114 | 294, 259, 338 | 346, 404, 729 | 147, 151, 286 | 276, 238, 263 | 0.7, 0.6, 1.2 | 360, 329, 390 | 57, 53, 63 |

Together the slowest tenth is 0.53, 0.70 and 0.32 of what it was, for a fifth more memory. Nearly all of that is the first change. The other two show clearly only in the count of slow faults;
their effect on the waits is within the noise of these runs. Windows and the stream were not timed apart. 276 wakes are too few for a p99, and one of them still took over 500 ms.

## Windows in place of the shelf

A shelved page still cost a hand-over, and needed a node-wide lock and threads that read ahead. Now a fault's read brings 4, 16 or 64 pages, its thread answers the fault, and then installs the others.
A fault on a page of that window does not wait in Go: it leaves its name and returns, and the copy wakes it. A locked thread that parks in Go comes back only by way of an ordinary one.

The rule is still renting against buying, but nothing larger than a window is bought in the background. A dense range only makes each fault in it take its window. So what is never touched is never read.

- **The old prices were wrong for a storm.** They made a page up to four times as dear when processors were short. But a fault takes processor time too, as much as 20 to 30 pages do, so the shortage cancels out.
- **One neighbour is no evidence.** Counting every second fault in a range installed 4,166 pages for 700 scattered faults in 1 GB. One is now left out, and a scan is recognised by itself.
- **The prototype's rule for pages full of pointers was not built.** We expected the one rule to find such pages, and were wrong for heaps of 512 MB to 2 GB: in a storm of those, half of the faults were on pages that pack.
  From reading, one cause is the price of a page: a chain of small reads makes the disk look ten times slower than it is. Following pointers went with the shelf.
- **A guess must never be fatal.** The twin test found a window that reached to where shared memory had moved, and its error killed the tree. And a damaged page was fetched again for each of its neighbours.
- **It costs learning.** Only pages that fault are learned. In the replay, a route of 400 pages in 64 MB took 45 ms in its first wake and 23 in its third, where the test asked for a quarter. A route of 200 still meets that.
- **Reads that wait for the disk rose**, from about 150 a wake to 195, since there are no hits on the shelf. All faults together fell by 30%.

**The stream.** Once a burst's faults and windows have cost what the rest would, the rest is streamed. Faults of a scan count fourfold, as do those of 32 waiting requests.
Faults are still served meanwhile. Leaving them to the stream was quicker in a lone prototype, but on a slow disk a light request would then wait for seconds.

## The space's lock

Reading a message lets its sender go on, so no copy may be under way if it is an event. The kernel gives out faults first, but a signal or a copy can withdraw one, so no look beforehand proves that the next message is a fault.

| Way | Verdict |
|---|---|
| Read beside the copies, if a probe shows no event | The prototype's race. Reading without the lock fails `TestWhatIsCopiedInBesideDiscardsAndForksNeverComesBack` in three runs of three: a discarded page comes back |
| Cancel the copies, by emptying their arguments or their descriptor | A copy that has entered the kernel has both already |
| Copy at real-time priority | A stream would use up the budget that faults need |
| **Keep the lock, copy 16 pages at a time, and wait for the copier through a futex that lends it the waiter's priority** | Chosen. The futex only orders, and gives up after 2 ms, so the old lock still decides what is right |

A fault can now [be served without reading its message](faults-beside-copies.md), and then waits for no copy.

## The disk's lock

A fault takes its part of the lane's allowance with one atomic operation, and leaves the bookkeeping on a list for whoever holds the lock. A full lane queues as before, so slow disks keep their order.
Prices and free memory come from a quote that another goroutine renews, since asking reads files in `/proc` under a lock.

## The class of a fault's read

A real-time thread's reads are of the real-time class unless it says otherwise, and `mq-deadline` sends nothing else while one is queued or under way. A small program read 4 KiB at random from such threads,
beside one ordinary reader of 512 KiB. Three runs of 0.3 s each, on a busy machine:

| Chains | Class | The ordinary reader, MB/s | Its longest wait, ms | A small read, µs |
|---|---|---|---|---|
| 2 | Real-time | 8 to 80 | 48 to 300 | 74 to 165 |
| 2 | Ordinary | 425 to 625 | 5 to 95 | 233 to 797 |
| 6 | Real-time | 1 to 5 | 174 to 303, the whole run | 113 to 133 |
| 6 | Ordinary | 341 to 1,056 | 6 to 35 | 250 to 1,051 |

So two apps' faults could stop every working set and every sync of the log. Faults now use the ordinary class, as they do anyway on disks without that scheduler. The price is that a chain is slower beside a stream.
The storms above are from before this change. Fifteen earlier ones, on a shared disk, showed no difference (1.03, from 0.80 to 1.32).
Nor did [three paired runs on a quiet machine](../runs/whole-or-paged.md), beside whole loads: p50 54, 66 and 58 ms in the ordinary class, and 65, 62 and 56 in the real-time one. Those runs also time this fault path alone.

## Other scenarios

Small runs on a very busy machine, one each and two for `burst`, so they show little more than that nothing broke. `sweep` and `slow-disk` are from before the change of class.

| | `5ef847f4` | With the three changes |
|---|---|---|
| `sweep`, 256 MB, 6 wakes: the wait beyond awake, over the streaming time | 4.7 (3.8 to 10.4) | 1.9 (1.4 to 3.6) |
| `slow-disk`, 36 wakes: p50; slowest tenth; slowest, in ms | 385; 1,039; 1,467 | 282; 1,455; 1,646 |
| … reads that a wake waited for | 193 | 257 |
| … next requests | Some missed | p99 947 ms |
| `burst` of 12, 36 wakes: p50; slowest | 401, 360; 868, 1,327 | 286, 248; 623, 404 |
| `small`, 18 wakes: p50; slowest; MB resident | 354; 2,247; 78 | 389; 1,612; 112 |

A disk that is short of requests pays for the third more reads, so its tail may be worse. With whole loads too, it [is worse than `193cba1`'s](../runs/what-whole-loads-cost.md), by about twice at p90; the two changes were not timed apart there.

## What is left

- In a run of about 58,000 faults, workers still parked for 0.2 s in all: for the slab of buffers, the count of memory taken, and the stub's answer at a fork.
- The slowest wakes are six requests to a 512 MB heap of random records: 1,000 to 1,500 reads in a row, at 210 to 290 µs each. Nothing predicts a record's body, and at 3 GB/s the whole heap takes 170 ms of the disk.
  A fault's own processor time is nearly all the kernel's, for the read and the wake-ups.
