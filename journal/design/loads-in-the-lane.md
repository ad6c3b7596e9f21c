# A wake's load in the bulk lane

Topic: Speed under load. Beside other stacks' faults a wake's load keeps four reads at the disk, where it had one. Loads stay in the order of their arrival. Stands: yes.

**Problem.** In a full-size `variety` the slowest wakes waited hundreds of milliseconds for their pages, often with all three parts ending in the same instant. We timed each read's wait for its turn apart from its time at the disk.
One app's 58 reads took 58 ms together, and had waited 4,485 for their turns. A log of the lane showed why.

- While any other stack had faulted in the last 3 ms, which in a storm is always, the lane had room for one read of 512 KB. The next reader was woken only when that had ended, and then waited for a core. The lane moved 0.2 to 1 GB/s.
- The oldest wake goes first, so a Redis of 4 MB waited for all of Redmine's 200.

## The floor

A probe read one file with so many threads, beside a chain of 4 KiB reads. The disk was shared, and quiet at that moment.

| Reads of 512 KB in flight | 0 | 1 | 2 | 3 | 4 | 6 | 12 |
|---|---|---|---|---|---|---|---|
| GB/s | | 2.4 | 3.1 | 3.3 | 3.5 | 3.7 | 3.6 |
| A read of the chain, µs | 152 | 217 | 343 | 477 | 593 | 860 | 1,734 |

One read is enough for a thread that issues the next itself, at once. It is not for a lane that hands over between threads on busy cores.
And a chain can lose no more than the load's time. Beside 200 MB at 1 GB/s it loses 60 ms; at four reads and 3.5 GB/s, 42. So holding a finite load back protects nobody.

## The rule

The reads that a wake waits for, from its admission to its first answer, may have 2.4 MB in flight beside a chain. The lane's own allowance of 2 ms still holds. Streams of stacks that have answered keep to one read, and so does everything on a capped disk.

## Measured

One node and the client shared 8 cores, with 22 stacks of 13 kinds. Variants took turns by storm within one run, with the same arrivals and routes. Storms lasted 5 s, not 12, and stacks idled for 1 s. Others used the disk, for 0.3 to 11 GB a storm. Milliseconds:

| Beside a chain | Wakes | The app's rebuild with its pages, mean | p50 | p90 | Slowest tenth | Next requests, p99 |
|---|---|---|---|---|---|---|
| One read, as before | 198 | 187 | 243 | 672 | 1,248 | 1,075 |
| **Four** | 176 | 126 | 248 | 504 | 697 | 381 |
| The lane's whole allowance | 198 | 161 | 219 | 748 | 1,036 | 416 |

**The others' traffic decides much of the tail here.** The last two rows differ by more than their rules can explain, so trust the sign and not the ratio.
A calmer run, with the yielding below as well, had 66 wakes each way: the rebuild 80 → 67, p50 141 → 131, p90 427 → 253, and the slowest tenth 517 → 386.

`full-storm --quick` with 8 stacks of 384 to 1,536 MB, 64 wakes each way, on the same disk: p50 85 before and 90 after, p90 239 and 171, slowest tenth 507 and 203. The old rule's tenth has a stall of the disk in it, so take it only as no worse.

## Letting small wakes pass: built, and taken out

`f59b4a57` also ranked whatever a wake loaded beyond 64 MB as if it had come 300 ms later. `b7b10db1` removed that. We had expected it to cost a large load little. But the large loads *are* the slowest tenth, and five newcomers take 200 MB.
For these figures the images lay in memory, behind a model of a disk: one request at a time, 3.3 GB/s, 12 µs each and 60 of latency. Storms lasted 3 s, with 132 wakes each way.

| | p50 | p90 | Slowest tenth | Redmine: mean wait; of it the rebuild |
|---|---|---|---|---|
| Yield after 64 MB | 122 | 357 | 526 | 492; 312 |
| Yield after 20 MB | 123 | 328 | 473 | 436; 292 |
| **In the order of arrival** | 130 | 322 | 443 | 412; 259 |

The first two should have come out the other way round for Redmine, so differences of 50 ms are noise here. No form of yielding was better than none.

**Test.** `TestAWakesLoadKeepsSeveralReadsAtTheDiskBesideAChain`.
