# The roofline of a wake, and what was reached

Topic: Speed under load. The limits of a wake beside what was reached, and why the waits did not follow. Stands: yes; it lists what to try next.

[sleep.md](sleep.md#the-roofline-of-a-sleep) has that of a sleep. [docs/performance.md](../../docs/performance.md) has the runs of `68dcb90` that the last column comes from.

**Problem.** On apps that it was not tuned on, `c14f7b6` took about 620 ms at p99, where the same apps awake take 35. The plan was to replace the pager's rules by a model, make pages and faults cheaper,
do less before the answer, and schedule the processors. All four were done, in part. The mixed storm's p99 fell from 978 to 686 ms, and no target on the wait was met.

| | Floor, estimated | `c14f7b6` | Reached | Entry |
|---|---|---|---|---|
| Unpacking a page | 0.4 to 0.9 µs | 2 to 3.4 | 0.6 | [page-codec](page-codec.md) |
| A fault on the disk, idle cores | 142 µs | 217 | The same. The floor needs an affinity that programs can see | [fault-priority](fault-priority.md) |
| … busy cores, mean | 160 µs | 1,100 to 1,700, just before the change | 200 to 500 | The same |
| A claim | One sync on each of two disks | 6 syncs on three nodes, 2.2 ms | 3 syncs, 1.6 ms | [log-per-stack](log-per-stack.md) |
| CPU of a light wake in a burst of 32 | About 58 ms, for a crowd with three large heaps | 112 to 137 | 109 to 114 | [cycle-overhead](cycle-overhead.md) |
| CPU of a sleep with its copy | See its entry | 385 to 496 ms | 187 to 245 | [sleep](sleep.md) |
| Reads that nothing predicts, six requests to a large heap | 550 to 1,250 | 900 to 1,400 | 700 to 1,000 | [paging-policy](paging-policy.md) |
| A sweep, in streaming times | 1 | 3.9 to 5.8 | 2.9 to 4.8 | The same |

## Why the waits did not follow

- **The wake's own CPU hardly fell.** The codec's gain went to fork markers, which [every process now gets](following-memory.md) so that a fork cannot fail, and to reading ahead, which takes up to 1.6 times the bytes.
  PostgreSQL's background processes, file pages and the plan are still on the path.
- **The replay flattered the policy.** It has one wake to itself, and prices a page as a warm machine does. It promised 0.73 of the wait. On real nodes a known route became slower, and `variety` stayed as it was.
- **Fresh memory is the dearest thing on these guests.** Touching a GB took 3.3 to 6.0 s on thirteen idle machines, or 13 to 23 µs a page, where an install into memory that is in use takes 2 to 4.
  Every guess pays that twice, on the shelf and in the process. It was a tenth of all CPU in a two-core storm. We knew it only late, and no price reflects it.
- **The slowest wakes are of two kinds.** Six requests to a large heap on a new route are a chain of about a thousand reads. And V8 sometimes begins a full collection in the first request: one such wake read 2,351 MB.
- **Two cores are full.** Six wakes in one second, with the requests that follow them, took about 5 s of CPU in 3 s, of which the programs and the tunnel had nearly a third.

## What to try next

1. Time each fault of a real wake against its replay, and correct the model before tuning on it again.
2. Keep the shelf small and resident, and price a fresh page by measuring it.
3. Overlap marking with installing the working set: about 4 ms of a lone wake's extra 13.
