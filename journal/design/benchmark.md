# The benchmark

Topic: Tests and measurements. A benchmark that checks every answer, and that each stack really sleeps. Stands: yes.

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

## Four scenarios that show the gap

By the scenarios above `c14f7b6` met most of its limits. On apps that it had not been tuned on, and on two-core machines, it did not. The
benchmark had one heap (random bytes), one size of request, stacks that slept when told, plenty of cores, and a count of CPU that ended at the answer.

### `c14f7b6` on each

One run each, with three nodes and the client on part of a 32-core guest. So these show the size of the gap; they are no baseline for a
small ratio, and no p99 has its 1,000 wakes. Times are in ms. No answer was wrong.

| Run | Cores; disk | Wakes | p50 | Max | Headline |
|---|---|---|---|---|---|
| `cycle --quick --cores 8` | 8; 3.3 GB/s, 103 µs | 64 | 237 | 362 | 480 of CPU a wake (471 to 543 over four rounds) |
| `small --wakes 30` | 2; 1.8 GB/s, 166 µs | 30 | 160 | 613 | No refusal |
| `sweep --quick --cores 8 --heap-mb 1024 --wakes 30` | 8; 2.8 GB/s, 102 µs | 9 | 1,431 | 2,790 | 3.3 times the streaming time (2.0 to 4.4), where 2 is allowed |
| `variety --cores 8 --time-limit 6m --long-rest 2m`, **on an overloaded host** | 8; 1.3 GB/s, 140 µs | 104 | 726 | 4,465 | p99 about 2,430; 55 of 4,080 next requests refused |

The first three had their host's processors to themselves. In the fourth the guest waited 638 s for them, in a run that used 2,024 s, so it overstates the waits.
The `--quick` forms also ran on a machine that other builds and tests kept busy:

| Run | Wakes | p50 | Max | Headline |
|---|---|---|---|---|
| `cycle` | 64 | 229 | 771 | 686 of CPU a wake |
| `small` | 30 | 454 | 2,745 | One next request refused |
| `sweep`, 256 MB heaps | 20 | 1,271 | 2,784 | 7.4 times (2.1 to 17) |
| `variety` | 61 | 248 | 1,671 | 22 of 499 next requests refused |

**`cycle`.** The 480 ms are 116 until the burst's last answer, 80 while the stacks idle, and 283 for the sleep. So the older count saw a quarter of the cost. A round reads 37 MB and writes 30 a stack.

**`small`.** The slowest wake was six requests at once to Python, with 457 ms in 520 faults and 147 MB read for a 128 MB heap.

**`sweep`.** The median sweep took 2,355 faults that went to the disk, and 2.7 s of CPU. A heap is read fault by fault, not streamed.

| Heap of 1 GB | Read: awake | From sleep | Ratio | Collect: awake | From sleep | Ratio |
|---|---|---|---|---|---|---|
| Node, bytes | 36 | 1,431 | 3.6 | 118 | 1,064 | 2.5 |
| Python, objects | 818 | 2,514 | 4.4 | 1,240 | 2,790 | 4.0 |
| Go, objects | 89 | 1,169 | 2.8 | 162 | 944 | 2.0 |
| Java, text | 51 | 1,487 | 3.7 | 81 | 1,123 | 2.7 |
| Ruby, bytes | 427 | 1,694 | 3.3 | | Not reached | |

**`variety`.** Medians of the time awake and of the wake, and the slowest wake. Each app has only 3 to 10 wakes in a run, a third of them six requests at once.

| App | Overloaded host: awake | Wake | Max | Busy machine, `--quick`: awake | Wake | Max |
|---|---|---|---|---|---|---|
| Redmine | 233 | 1,193 | 2,303 | 124 | 646 | 1,111 |
| Gitea | 197 | 1,020 | 1,456 | 98 | 403 | 1,513 |
| Miniflux | 27 | 340 | 902 | 38 | 91 | 338 |
| Node, bytes | 16 | 878 | 2,265 | 24 | 157 | 1,671 |
| Node, objects | 17 | 494 | 2,430 | 14 | 215 | 1,289 |
| Python, text | 24 | 900 | 1,771 | 9 | 346 | 629 |
| Python, objects, forked | 11 | 302 | 1,448 | 20 | 103 | 406 |
| Go, objects | 15 | 480 | 1,668 | 12 | 139 | 709 |
| Go, text | 21 | 1,237 | 4,465 | 9 | 146 | 1,082 |
| Java, bytes | 30 | 569 | 1,390 | 27 | 277 | 349 |
| Java, objects | 17 | 662 | 2,243 | 15 | 119 | 295 |
| Ruby, objects | 15 | 913 | 1,994 | 22 | 158 | 566 |
| Ruby, text, forked | 18 | 288 | 726 | 14 | 314 | 1,043 |

In seven of the two runs' ten slowest wakes, most of the time went to the app's faults. The very slowest read 1,000 MB for a Go heap of 768, probably for a collection.
Six Redmine requests at once take about 500 ms or more with no wake at all, on its two workers, so that row must be read beside its time awake.

### Choices

| Question | Options | Chosen |
|---|---|---|
| How to count a sleep's CPU | Each process's clock is lost when the sleep ends it. The machine's total includes everybody's work. | A cgroup. With `--api` the machines are taken to be the cluster's own, so their totals serve. The two are not comparable. |
| When to time an app awake | After a wake it may still be faulting, which would flatter the wake. | Before its first sleep. The price is that every route has run by then, so one route draws new records each time. |
| How to save a stack in a storm's first second, on its own timer | Asking for the sleep would leave out the node's own watch of the stack. | Wake it one idle time earlier. Those wakes are reported apart. |
| How to keep a new stack up while others are deployed | Requests would teach the pager. Another idle time is a new release, and a boot. | An unused tunnel to its cache |
| How often to sweep | A stack that always sweeps has all its heap in the working set. | Every third wake. The two between show what a sweep does to later wakes. |

### Mistakes in the benchmark

- A refusal made the client seed that stack again, and count it as newly booted. So each refusal delayed the next storm by a whole first idle, 55 s in `small`. Only a new boot does that now.
- The time that a new stack was held awake passed for a long rest, which mislabelled the first storm of the `--quick` run above.
- Stacks drew their turns from one queue, so a sweep could end before its slowest app had had its collection.

`05eb3e7` is the first commit that did the main job. It cannot start parts on Linux 6.18, but can on 7.3.
