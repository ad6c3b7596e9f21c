# What comes before the app runs

Topic: Saving and waking processes. The path from a full-size wake's arrival to its request, with each step's floor, and what was cut. Stands: yes.

**Problem.** Slow wakes spent 50 to 170 ms before the request reached the app. We suspected PostgreSQL's rebuild, the app's due queries, and the check of an image's platform, which had never been timed.

The times are medians of `Server-Timing` in two runs of `fleet-share` at `9a43125f`, before the changes below: 45 wakes on one busy machine, and 90 on six virtual ones with steal. A third or so followed a renewal.
The order of the steps, and the counts, come from traces of system calls and FUSE requests in lone wakes. The floors are estimates.

| Step, in ms | One machine | Six | Floor | It waits for |
|---|---|---|---|---|
| The claim, beside the rebuilds | 6.1 | 9.0 | 2, or a round trip and a sync | |
| The app: open the image, plan | 2.4 | 2.8 | 1 | Two reads in a row |
| … its tasks | 3.3 | 5.9 | 2 | Two forks and about 500 calls |
| … the rest of its working set | 2.1 | 7.5 | 0 for 10 MB | Installing pages |
| Redis: the rebuild, beside that | 5.5 | 8.8 | 3 | |
| … its tick, which a connected app waits for | 7.8 | 9.6 | 0.5 | Faults |
| The app's due timers | **22.9** | **13.6** | 1 | Faults |
| PostgreSQL's rebuild, beside all that | 21.9 | 27.3 | 8 | Seven forks in a row, then the volume. It holds the request only if the app has a session open |
| … which then held it for | 2.1 | 0 | 0 | |
| The app's due queries | 0.9 | 1.3 | 0.2 | |
| **Until the request is passed on** | **40** | **55** | About 10 | |

So two of the three suspicions were wrong at the median. The time went to the timers, and theirs to faults: with their pages in, those of Node and Go took 0.7 to 2 ms.

| Change or check | Own result |
|---|---|
| [A working set for a part that had no request](after-a-boot.md#the-working-set) | The app's timers 28, 42 and 6 ms → 10, 5 and 1. Redis's tick 11 to 16 → 4 to 10 |
| [A rehearsed catalog, and zeros ahead in shared memory](after-a-boot.md#postgresql) | The first request after a boot asks the volume 39 times in place of 110 |
| 128 hints for a volume in place of 64 | A saved backend has some 90 files open, and is forked last. Its rebuild made 32 requests to the volume in a row, and now none. The helper makes them beside the forks. Counted, not timed |
| The check of the platform, with no bridge needed | 14 to 26 µs a part. A wake that needs a bridge was not timed |
| The check for replaced files | 0.1 to 0.5 ms a part |
| Does PostgreSQL's launch wait for the claim? | No: none of its early paths is on the volume |

**Not built.** Passing the request on before a connected PostgreSQL is rebuilt would hide the rest of that rebuild behind the app's faults. But if its image then failed, the request would meet a dead connection, for a gain of 2 ms at the median.

[A later trace](beside-the-faults.md) found that leading the threads in and looking at the servers took as much as the timers' faults.

**Left.** The 17 ms that [earlier fixes added](../runs/cost-since-62b2aab3.md) to a storm's median were not traced: no lone wake shows a step of that size. The table was not measured again on a quiet machine.
A JVM with a heap of 48 MB has 140 MB of pages, and is loaded whole. Beside a swamped disk that took 1.2 s, and nothing turns such a load into paging once it has begun.
Ruby's and Java's minor collections still fall into some wakes.
