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

## Each scenario in full

- A stack idles for 15 s before each sleep, so its pool has closed its database connections. A new stack idles 75 s, until V8 has
  compacted its heap. Unless `--train 0` is given, it is woken twice before it is measured.

| Scenario | Shape |
|---|---|
| `lone` | One wake at a time, on a route that the stack has seen |
| `unseen` | The same with new fixed records and 300 drawn ones |
| `kept` | `lone` with no idling, so the pools' connections are still open |
| `peers` | `lone` with whole images loaded (`--eager-restore`), and with no images |
| `storm` | A hot node takes 40 wakes and each other node 3, with heaps of half, once and twice the size. 40% land in the first second and the rest within `--window`. 30% are six requests at once, timed to the slowest. 15% of the stacks are being saved in the first second. 10 s of traffic follows each wake, spread over stacks and routes by Zipf's law. A stack that has left the hot node for its standby is moved back, asleep, before the next storm. |
| `slow-disk` | `storm`, with all nodes in one cgroup that is capped at 250 MB/s and 3,000 IOPS |
| `burst` | N wakes in one instant on one node |
| `failover` | `storm`, and the node that is home to most stacks gets SIGKILL after 0.5 s. An awake stack is asked again after a 502. |
| `cold` | Images removed, or damaged on every node |
| `awake` | Steady work, beside the same programs with nginx, one synchronous standby and no Tidewell, in five alternating rounds |
| `sleep` | The sleep after one request |
| `idle` | What idle stacks cost their nodes. Its first parts also run alone: `idle-disk` for apps that store next to nothing, `idle-awake` for the CPU of those that are awake, and `idle-next` for `--next-apps` Next.js apps with one lock file, built on the nodes |
| `verbs` | Deploy, sleep, `ls`, `logs`, tunnels and transfers, at the usual size and at ten times it |

More scenarios bring their own defaults, so each runs alone. Any flag overrides them, and `--quick` cuts a run to under three minutes.

| Scenario | Shape | Headline |
|---|---|---|
| `fleet-share` | [The promise's own load](#the-fleets-share): on each node 5 full-size sleepers, which wake within a minute over HTTPS, beside 7 awake stacks and 120 registered apps | The wakes that miss 500 ms |
| `rolling` | That crowd on one machine, with 15 s timers, while `tidewell roll` reboots each node into another kernel build and libc is then updated on each | Refusals, boots and each p99 |
| `mixed-storm` | `storm` from a new crowd's first wake: 8 full-size stacks and 38 that are 16 times smaller, 368 wakes. Pool three runs for a p99. | p99 |
| `full-storm` | The same with 14 full-size stacks, 12 of which wake on one node in 1.1 s. Pool four runs. | p99 |
| `cycle` | Rounds of a burst of 16 (three full-size heaps, the rest light), 11 s of idling, and the sleeps with their copies. A cgroup counts the nodes and all that they start, without a pause between rounds. The kernel's own threads are not counted. | CPU per wake. Its three steps are listed too. |
| `small` | `storm` on two cores, which the three nodes and the client share: five stacks a node, an eighth of full size, 15 wakes in a minute. Part of a large machine is milder than a two-core machine, since the kernel's work runs elsewhere. | p99 |
| `far` | 100 nodes in a network of their own, 0 and 20 ms apart in turn. Tiny stacks wake through a node that is new to them and has no connection to their home: by name, by domain, and over HTTPS | Round trips in a row: the slope of the median wait |
| `overload` | A light `storm`, alone and then while one app of the hot node gets 2 and 10 times its capacity for `--flood` (a minute). Its clients leave after 10 s. | The share of its rate that the app keeps; when, at half load, its last request failed or took over 250 ms; the neighbours' p99 and misses |
| `noise` | 12 stacks with the default idle time each get 12 probes and crawls an hour, then a monitor's call each minute, and then a page that writes each minute. A visitor comes before and after. | The share of the time in which a stack has a process; CPU and bytes written for each request |
| `beside` | One stack at a time is woken by six requests on new routes: alone, and while a neighbour of 2 GB is saved, copied or swept, or a node is drained | Each series, and the time that the neighbour's work takes |
| `sweep` | One wake at a time. Every third request first reads each object of a 1 GB heap, or runs the runtime's full collection. | The wait less the same request's time awake, over the time to stream `--heap-mb` at the probe's bandwidth |
| `variety` | `storm` over 25 stacks of 13 apps, which fall asleep on their own timers. After each storm an eighth of its stacks rest for three minutes. Those to be saved in the first second are woken one idle time before it. Pool six runs. | p99. Each app has a row, beside its time awake. |

The apps of `variety` are:

- The reference app in Node, Python, Go, Java and Ruby, with heaps of random bytes, of text or of small objects. Two have three workers, forked over a filled heap.
  Their routes read from 23 to 2,333 records, and one never reads the same twice.
- [Redmine, Miniflux and Gitea](../../examples/real), filled from the seed, on six routes each. An answer must show the items that it was asked for, and one route commits an item.

A time awake is the median of three requests of that kind, after two more, before the stack's first sleep.

### The fleet's share

`storm` crowds one node. `fleet-share` gives each node what it would have in a fleet of 400,000 apps on 3,000 nodes, so report the two together.

- Sleepers have heaps of 512 MB to 2 GB, and fall asleep on their own 5-minute timers. A round begins once all of them are cold on all machines. One that is not counts as a miss.
- Each of eight rounds wakes every sleeper through a random node, with a whole TLS handshake and a wildcard certificate. 30% get six requests at once. A tenth of the nodes, rounded up, take their wakes in 20 s.
- The awake stacks have 512 MB of heap, and get 4 requests a second all the time, by Zipf's law. The nodes' CPU per wake includes that traffic.
- The first round follows the deploy. Before the fifth, libc is replaced in each node's own overlay of `/usr`, and the nodes renew every sleeper and every awake app.
- `--cut-off` adds a round in which one node is paused. It is reported apart.

The promise is met if at most 6 of 1,200 wakes miss 500 ms, which takes 30 machines. With fewer `--rounds` and more machines, more of the wakes follow a boot, and the report says so.
The last line has a verdict only for whole runs on separate machines, with the other flags at their defaults.
Otherwise it gives the count, the misses and the slowest wake, and says why there is none.

    bin/tidelab bench fleet-share --idle 30s --rounds 3 --renew-within 1m    # three nodes on this machine, shortened: about 60 GB

## Reading a run, and driving other machines

To compare two versions, run each in turn with `--binary` and the same `--seed`, which repeats the arrivals and requests. Judge by the last line's faults, memory and CPU, which
[vary far less](../design/paired-storms.md) than its waits, and repeat a run that shows much steal or foreign disk traffic.
`--floor N` ends a run with its first N storms again, against awake stacks.

The slowest wakes are listed with their critical path, from `Server-Timing`:

| Step | Is the wait for |
|---|---|
| `route` | The connection, the directory, the home and its door |
| `claim`, or `queue`, `rebuild` and `pages` | The log and the volume, or else the app's turn, its processes and the rest of its working set: whichever is longer |
| `servers`, `late-servers` | PostgreSQL and Redis, before the app runs or at its first call |
| `timers` | The app's timers that fell due, with their faults |
| `app-faults`, `server-faults` | The pager. Threads' faults overlap, so these are upper bounds |
| `running` | All else: the programs' work, processors, files and commits |

A request that misses, or takes over 250 ms, keeps its evidence in `bench.json`: its `traces`, what the client's `machine` did meanwhile (processors, steal, disk and pressure),
and the `logs` of that machine's nodes from 2 s before it to 2 s after. The worst one's is printed above the headline.

`--runtimes` picks the apps of any scenario, as in `node`, `java-text`, `ruby-objects-forked` or `gitea`. They are built on the spot, so run inside the repository.
`awake`, `sweep` and `variety` need the packages in `scripts/packages-long.txt`, and Gitea comes from conda-forge through `micromamba`. For a machine that cannot
build them, run `tidelab apps DIR` elsewhere and pass a copy of that folder as `--apps`. The nodes still need the runtimes' packages.

To drive a cluster on other machines, run this beside each of its nodes:

    tidelab evict --dir /var/lib/tidewell

and then, from anywhere:

    TIDEWELL_TOKEN=... tidelab bench storm --api HOST:7070 --rest 4s

For `failover` there, name a node with `--hot` and a time with `--start-at`, and kill that node half a second later. For a slow
disk, cap the disks yourself and run `storm`. For `small`, run one client on each machine, with `--node-dir` and `--home NODE=5` for each of its nodes and a common
`--start-at`. For `cycle`, give `tidelab evict` a `--meter :PORT` on each other machine, and name them all with `--meter HOST:PORT`: it then counts all of those machines' work.
