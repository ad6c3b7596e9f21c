# What takes the processors in a storm of small stacks

Topic: Speed under load. No part is over a quarter of the nodes' time, and half of it is not the wake's own. A slower monitor thread saved 4% and no wait, and was left out. Stands: yes.

**Problem.** [On the fleet](../runs/fleet-strict.md#where-the-time-goes) a wake with its 24 next requests and its sleep took 1.6 s of processor time, 0.9 s of it in the nodes, and the slowest wakes waited for cores.

## The profile

Three nodes of `81fa9f72` on four cores played the same sizes. They took 0.7 to 1.0 s a wake, which is near the fleet's figure. The other cores of that virtual machine were overloaded, and its host stole much, so waits say little here.

    perf record -e cpu-clock -g -- tidelab bench storm --runtimes node,python --stacks 12 --heap-mb 32 --db-mb 2 --cache-mb 1 \
        --idle 1s --train 0 --hot-wakes 4 --wakes 36 --window 12s --follow 6s --node-cores 0 --node-flag=--sandbox-pool=4

The last 25 wakes, with their traffic and sleeps:

| ms a wake, of the nodes' 884 | Where |
|---|---|
| 190 | Go's scheduler: 74 in its monitor thread, 97 in finding work and parking, and 17 in growing stacks |
| 188 | Pages: 107 for faults, of which 19 spin for the disk, 47 for whole loads and 19 for working sets |
| 157 | The next requests' commits: the log and its syncs on three nodes, the peer connections, and FUSE |
| 144 | The save and its copy |
| 68 | Sandboxes, and the node's side of the rebuild |
| 42 | The proxy |
| 95 | The rest. No line is over 10 |

The programs took 240 more, and the rebuilt tasks 26.

**The guess was that whole loads lead,** since `pages` is the longest step of a wake. But pages and the rebuild are under a third of the work. The step is long because it wants every core at once, beside other stacks' requests and saves.
The fleet's wakes were each stack's first and second, and most were whole. These were later ones, and more of them were paged.

Three nodes make next to no new connections. Among 3,000, most requests enter at a node that has none to the home. At [1.8 ms for each](peer.md#first-contact), two or three for each of 25 requests would be 90 to 135 ms more. That is an estimate.

## A slower monitor

The monitor takes a slot back from a thread that waits in a system call. It wakes once in each timer slack, which is 1 ms, for as long as any thread works. `perf` had made it look dear [before](wake-cpu.md#wrong-guesses), so it was counted without, from `schedstat`: 8.9% of the nodes' time, and 30 µs for each wake-up.

That one thread's slack was then switched from outside, storm by storm, in the order 1, 4, 4, 1.

| Each storm of five wakes, with its sleeps | 1 ms, seven storms | 4 ms, six |
|---|---|---|
| The monitors' wake-ups | 9,900 to 12,900 | 4,900 to 5,700 |
| Their time, ms | 278 to 393 | 149 to 182 |
| All the nodes' time, ms | 3,940 to 5,380 | 3,590 to 4,150 |
| Each storm's median wake, ms | 99 to 273; the median is 130 | 104 to 205; 133 |

It saves 35 ms a wake, or 4%. But a burst with more waiting threads than slots would stand still four times as long, which is what [four slots a core](wake-cpu.md#many-at-once) were for, and these storms had no such burst.
With no gain in the wait and that risk untimed, it was left out. It deserves a quiet run of `small` and `burst`.

## The surge of `small`

`perf` took both cores for the first 2.2 s of four storms of `441b5d3e`, on a machine with much steal. The nodes had 64% of the busy time.

| Share of the nodes' time | Where |
|---|---|
| 19% | Faults with windows: two fifths to place the pages, mostly in the kernel's allocator |
| 17% | Other faults, and the workers' waiting. Escorts are 3% |
| 12% | Working sets |
| 8% | Raft and the peer connections |
| 4% each | Loads; Go's scheduler |
| 3% each | Saves; sandboxes |

Again there is no large waste. The one cut was to look a row of page hashes up once for each run of blocks, where that had been 1%. [Pieces that share a read](capped-disks.md#when-requests-run-out) spare some calls too. Neither was timed here.

`fd391674` has switches for no escorts under pressure, pages that cost more under pressure, two slots a core, and no whole loads over 32 MB. **Their one run gave nothing:** six clusters side by side on one disk had not made their first standby copies within its 115 s.
So `small` is as it was, and why its median is worse than the release's is not known. On the busy machine its nodes took their disk for a capped one, which the quiet run's few wakes did not.

## A wrong lead

Three writes to `/proc/sys/net` took 20 ms for each sandbox. A lookup there compares the name with every network namespace's, under one lock. Most of the time was spinning on that lock, on a machine with many other clusters.
