# The benchmark

## The problem

A wake benchmark is easy to flatter: a warm page cache, a working set that fits the test, a pool that never closed its connections,
or a p99 of the wakes that happened to succeed. `tidelab bench` is built so that each of these fails loudly.

| Risk | What it does |
|---|---|
| The stack is not really asleep | Before each wake, no process of the stack's user may exist, no node may hold one of its files, and `cachestat` must count no page. A response without `Tidewell-Wake` is a miss. |
| A quick wrong answer | All data comes from AES-CTR streams keyed by a fresh seed, so the client can compute any record without holding a gigabyte. Each response also names the app's boot, and every acknowledged row is looked for afterwards. |
| Errors that improve the percentiles | A miss counts as an endless wait. |
| Identical pages that compress or merge | The data is random, and different in each stack. |

## What had to give

A full-size stack takes about 3 GB over three nodes, and the machines have under 80 GB. With 15 s of idling before each sleep, one
stack yields under four wakes a minute. So wakes take turns over a pool, a storm has some full-size stacks among light ones, and its
minute is pressed into 12 s. The first second is the same either way, and the rest is five times as dense.

A stack has only seven routes that it has not seen. `unseen` therefore draws a new set of fixed records for every wake. The heap is
as new to the pager as on a new route; the handler's code is not.

## Wrong guesses

The first full-size run (20 wakes, busy machine) had a p50 of 128 ms and three wakes of 1.4 to 2.3 s, which read 356 to 1,150 MB.
`--trace-gc` showed why: 45 to 55 s after boot, by the monotonic clock, V8's memory reducer collects the whole heap. A real idle
timeout of 5 minutes leaves time for that before the first sleep; 15 s moved it into the third or fourth wake. New stacks now idle
five times as long. The cost of a full collection soon after a wake is real all the same, and `--idle 0s` still meets it.

That was taken for the cause of all slow wakes, and it was not. Smaller outliers that kept coming were young-generation collections,
which touch one page in each of the heap's chunks. The pager now loads those in bulk.

The first `idle` run charged each sleeping replica 18 descriptors and 6 MB. Those were a node's fixed pool of sandboxes, which is
made when it gets its first stack, and garbage not yet returned, divided by the number of stacks.

In `slow-disk` the traffic after the wakes matters more than the wakes. Each request draws 32 records, about 64 pages, so 46 stacks
at 4 requests a second ask for four times the 3,000 reads that the disk allows.

## A guess about the storm

Before any profile we blamed the storm's p99 on the traffic that follows each wake, at 149 MB and 2 s of CPU a stack. The processors turned out to be half idle;
[storm.md](storm.md) has what it was.
