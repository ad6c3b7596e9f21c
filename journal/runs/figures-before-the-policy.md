# The figures up to `c14f7b6`

Topic: Tests and measurements. The manual's figures up to `c14f7b6`, with CRIU's.

These were the manual's figures before the paging policy, the scheduler and the image's hot files were rewritten. Their targets are those of that time.
[docs/performance.md](../../docs/performance.md) has the method, and today's figures. The comparisons with CRIU and the table of verbs have not been repeated since.

## Against the targets

| Scenario | Must | Goal | Result |
|---|---|---|---|
| `lone` | p99 ≤ 250 ms | p50 ≤ 40, p99 ≤ 80 ms | Must met, first wakes included. Goal missed. |
| `unseen` | p99 ≤ 500 ms | p99 ≤ 150 ms | Must met; Go alone is just over it. Goal missed. |
| `storm` | p99 ≤ 500 ms, on the hot node and for next requests too | p50 ≤ 50, p99 ≤ 150 ms | Must met by the mixed crowd [from its first wake](#new-crowds), and by full-size stacks after many wakes. **Still missed in a full-size crowd's first storms.** Goal missed. |
| `slow-disk` | Right answers; nothing past 5 s | p99 ≤ 500 ms | Must met with a disk for each node. **Missed by one wake, of 6.5 s, [with a new crowd on one shared disk](#new-crowds).** Goal missed. |
| `burst` | Early refusals, no collapse | 500 ms at 64 on 8 cores | Must met. 500 ms holds at 16. |
| `failover` | Answers within 10 s | Sleeping stacks within 500 ms | Must met. 69 of 70 sleeping stacks met the goal. |
| `cold` | Answers within 10 s | Own boot plus 1 s | Must met. Each runtime's median is within 1 s of its own boot. |
| `awake` | Measured | 0.8 of the plain programs | Met for three kinds of work in nine |
| `sleep` | ≤ 100 MB written | ≤ 20 MB, ≤ 100 ms | Must met. Goal met at the median. |
| `idle` | ≤ 1 MB each, no process or descriptor | ≤ 2 KB; image ≤ 1.2 × data | Must met, and the image's size. 34 KB each. |

## Machines

All are Firecracker guests on AMD EPYC hosts that they share with others, and whose speed drifts by tens of percent. The ranges are those of the
benchmark's own probe. The 8-core machines' disks reach about 17,000 small reads a second.

| Name | Nodes | Disk: read, 4 KiB read, 4 KiB sync | Round trip |
|---|---|---|---|
| One | Three, with the client, on 8 vCPUs and 32 GiB; Linux 7.3 | 2.0–4.1 GB/s, 45–85 µs, 105–180 µs | 0.1 ms |
| Three | One each on 8 vCPUs and 32 GiB, with the client beside one that is not hot; Linux 7.3 | 1.7–3.5 GB/s, 55–85 µs, 130–200 µs | 1.4–2.3 ms, tunnelled |
| Large | Three, with the client, on 32 vCPUs and 125 GiB; Linux 6.18 | 2.0–3.0 GB/s, 70–145 µs, 145–230 µs | 0.1 ms |

Unless a line names another, the commit is `936cfb2`. That is before the pager's shelf, which shortens requests on routes that a stack has never served.
Only [New crowds](#new-crowds) and the last table under [Against earlier versions](#against-earlier-versions) include it.

## Waits

In ms; `~` marks a p99 of under 1,000 samples. No answer was wrong, no acknowledged row was missing, and there were no misses but those named.
CPU and bytes are medians per wake, over all three nodes and the stack.

### One wake at a time

`lone unseen peers cold --stacks 5 --wakes 250 --train 0` on four machines of kind One, pooled. The stacks are full size, and every wake counts.

| Work | n | p50 | p90 | p99 | Max | CPU, ms | Read, MB |
|---|---|---|---|---|---|---|---|
| `lone` | 1,000 | 49 | 70 | 123 | 235 | 132 | 11 |
| … Node | 400 | 55 | 92 | ~158 | 235 | | |
| … Python | 400 | 46 | 58 | ~78 | 90 | | |
| … Go | 200 | 47 | 62 | ~102 | 122 | | |
| … each stack's very first wake | 20 | 78 | 158 | | 177 | | |
| `lone` on one more machine (`5c6035c`) | 250 | 54 | 88 | ~190 | 552 | | |
| `unseen` | 1,000 | 197 | 257 | 415 | 600 | 370 | 56 |
| … Node | 400 | 182 | 235 | ~263 | 306 | | |
| … Python | 400 | 209 | 258 | ~319 | 369 | | |
| … Go | 200 | 200 | 334 | ~509 | 600 | | |
| Peer: whole images | 48 | 765 | 1,004 | | 1,340 | 2,063 | 1,399 |
| Peer: cold boot | 48 | 2,460 | 3,603 | | 5,430 | 4,527 | 3.2 |
| Peer: CRIU 4.1.1, lazy | 30 | 499 | | | 624 | 409 | |
| Peer: CRIU 4.1.1, eager | 30 | 1,174 | | | 2,457 | 1,234 | |
| `cold`, image damaged and missing | 48 | 2,412 and 2,364 | | | 4,895 | 5,561 and 4,772 | |

The four machines' own p99 for `lone` lay between 122 and 129 ms. The apps' own boots take 1.0 s (Go), 2.1 s (Node) and 2.6 s (Python).

CRIU ran on one of those machines just before, driven by a separate script that is not in this repository. It restores a 1 GB Node process alone, over a Unix socket, and
reads 300 drawn records, so compare it with `unseen`. It could not dump a TCP listener or PostgreSQL. The goal of five times the best
peer at p99 is met against whole images for `lone` (11 times, to their slowest), and missed against lazy CRIU for `unseen` (1.5, or 2.4 for Node).

### New crowds

`storm --train 0` on Large, with each node and the client confined to 8 cores of their own by `taskset`. The nodes share one disk, so a standby gives it no relief.
Old and new ran alternately, three times each, and each run deployed a new crowd. No request was missed.

- **Mixed**, as [below](#storms): `--wakes 368 --idle 12s --window 6s --follow 4s`. That is eight storms a crowd, so a quarter of the wakes are a stack's first two.
- **Full size**: `--stacks 14 --hot-wakes 12 --window 1100ms --wakes 56 --idle 11s --follow 2s`. That is four storms a crowd, so half are.

| Work | Commit | n | p50 | p90 | p99 | Max | Over 500 ms |
|---|---|---|---|---|---|---|---|
| Mixed | `a16aed8` | 1,104 | 94 | 244 | 515 | 1,285 | 13 |
| | `658a222` | 1,104 | 85 | 202 | **406** | 543 | 2 |
| … at home on the hot node | `a16aed8` | 960 | 94 | 249 | ~571 | 1,285 | 13 |
| | `658a222` | 960 | 86 | 207 | ~425 | 543 | 2 |
| … the first two storms | `a16aed8` | 276 | 136 | 331 | ~911 | 1,285 | 10 |
| | `658a222` | 276 | 111 | 263 | ~497 | 543 | 2 |
| … next requests | `a16aed8` | 17,683 | 15 | 56 | 380 | 1,679 | 91 |
| | `658a222` | 17,769 | 13 | 39 | 288 | 1,426 | 50 |
| Full size | `a16aed8` | 168 | 201 | 514 | | 1,050 | 20 |
| | `b6a7a4f` | 168 | 176 | 358 | | **2,377** | 13 |
| … the first two storms | `a16aed8` | 84 | 239 | 568 | | 1,050 | 14 |
| | `b6a7a4f` | 84 | 200 | 565 | | 2,377 | 12 |
| … next requests | `a16aed8` | 1,318 | 42 | 329 | 1,000 | 1,889 | 66 |
| | `b6a7a4f` | 1,417 | 30 | 189 | 669 | 999 | 28 |

The mixed runs' own rough p99 was 718, 450 and 467 ms before, and 394, 442 and 378 after. The full-size runs' p90 was 568, 493 and 514, and then 357, 371 and 324.
Of the 13 slow full-size wakes, 12 were six requests at once. The price is bytes: such a wake reads 133 MB at the median, not 68.
Since `9d4aa86` a new stack starts to read around after 96 faults, not 64. Those storms were not timed again.

`slow-disk --stacks 2 --heap-mb 512 --db-mb 64 --cache-mb 32 --idle 1s --train 0 --wakes 46`, on 8 cores of Large, is a new crowd's first storm with one cap for all three nodes. Three alternating runs each:

| Commit | Wakes: p50 | Max | Refused, of 46 | Next requests: max | Refused, of about 1,850 |
|---|---|---|---|---|---|
| `a16aed8` | 819, 1,118, 1,036 | 2,290, 4,777, 4,292 | 7, 7, 4 | 2,634, 2,358, 2,505 | 339, 408, 776 |
| `61da853` | 541, 702, 705 | **6,474**, 1,841, 3,734 | 5, 4, 1 | 1,768, 1,983, 1,511 | 86, 550, 116 |

The slowest wake was not traced. In its run one wake read 362 MB before its answer, and in the other five none read over 148.

### Storms

All on Three, before the shelf, with `--train 0`. The hot node's 24 GB disk cannot hold 40 full-size stacks, so there are two crowds:

- **Mixed**, 46 stacks: 8 are full size (four heaps of 512 MB, three of 1 GB, one of 2 GB), and 38 are 16 times smaller.
- **Full size**, `--stacks 14 --hot-wakes 12 --window 1100ms`: 12 wakes on the hot node within 1.1 s. The target's storm has 16 in its first second, and 24 after it.

| Work | n | p50 | p90 | p99 | Max |
|---|---|---|---|---|---|
| Mixed, two runs of 22 storms | 2,024 | 96 | 183 | 356 | 2,132 |
| … a new crowd, from its first wake | 1,012 | 109 | 221 | **545** | 2,132 |
| … … without its first two storms | 920 | 105 | 190 | ~305 | 550 |
| … a crowd that had been woken over 40 times | 1,012 | 85 | 154 | 258 | 356 |
| … at home on the hot node | 1,760 | 100 | 191 | 367 | 2,132 |
| … full-size stacks | 352 | 143 | 275 | ~550 | 689 |
| … six requests at once | 616 | 134 | 253 | ~676 | 2,132 |
| … Node | 704 | 101 | 193 | ~330 | 689 |
| … Python | 660 | 97 | 189 | ~365 | 1,084 |
| … Go | 660 | 91 | 169 | ~342 | 2,132 |
| … next requests | 81,182 | 20 | 39 | 119 | 1,448 |
| The old mixed crowd, 22 storms more (`5c6035c`) | 1,012 | 95 | 184 | 306 | 405 |
| … next requests | 40,599 | 20 | 37 | 82 | 326 |
| Full size, two new crowds from their first wakes | 1,008 | 130 | 248 | **518** | 2,494 |
| … without their first two storms | 952 | 126 | 228 | ~336 | 755 |
| … next requests | 40,235 | 26 | 47 | 133 | 2,643 |

Of the 25 wakes over 500 ms, 21 were in a new crowd's first two storms. Until its first sleep such a stack has served one request, so seven of its eight routes are unseen.
[The journal](../design/storm.md#the-limit-now) says what bounds them. In a mixed storm 4 to 18 stacks woke on their standbys, and count with their homes.
A wake there reads 33 MB and takes 65 faults that go to the disk before its answer, at the median.

### Bursts

`burst --stacks 1 --heap-mb 512 --db-mb 32 --cache-mb 32 --lighter 32 --node-flag=--no-standby`, on One. A wake takes 76 to 151 ms of CPU.

| Wakes at once | Answered | p50 | p90 | Max | Refused |
|---|---|---|---|---|---|
| 8 | 16 | 109 | 189 | 191 | |
| 16 | 32 | 229 | 313 | 330 | |
| 32 | 64 | 436 | 621 | 679 | |
| 64 | 128 | 823 | 1,150 | 1,340 | |
| 128 | 256 | 1,740 | 2,925 | 3,310 | |
| 128, Node only, on two cores of a busy machine (`5c6035c`) | 94 | 2,781 | 4,134 | 4,653 | 162, after 0.4 to 1.5 s |

### A slow disk, and a dead node

The mixed crowd on Three, with each machine's disk capped from outside. Percentiles are of the answered requests.

| Work | Answered | p50 | p90 | Max | Misses |
|---|---|---|---|---|---|
| `slow-disk`, a crowd's second to ninth storms | 368 | 167 | 609 | 2,326 | |
| … next requests | 14,588 | 20 | 98 | 2,232 | 201 refused, each within 1.1 s |
| `slow-disk`, six storms of an old crowd (`108651b`) | 276 | 190 | 728 | 2,812 | |
| … next requests | 10,915 | 23 | 134 | 4,747 | 169 refused, each within 1.6 s |
| `slow-disk --stacks 2` on One: three nodes share one cap, and keep no standbys | 131 | 818 | 1,615 | 3,371 | 7 refused |
| … next requests | 4,092 | 71 | 616 | 2,951 | 1,504 refused, each within 1.2 s |
| `failover`, three storms: the dead node's sleeping stacks | 70 | 175 | 359 | 678 | |
| … those being saved | 11 | 1,403 | 3,158 | 5,647 | |
| … those awake, since its death | 22 | 872 | 1,432 | 3,572 | 11 first got a 502, within 0.2 s |
| … other nodes' stacks | 34 | 117 | 400 | | One got a 502, and then booted |

Five seconds is a measured figure on the slow disk and no bound: a single request that takes over 4,000 faults can pass it.
The other node's stack that booted had probably just been handed to the dying one. [The journal](../design/standby.md) compares failover with and without standby images.

### Against earlier versions

Timed alternately.

| | p50 of each run | Max of each run |
|---|---|---|
| `lone --runtimes node --stacks 4 --wakes 24` on One: `baseline`, with `--train 5` for its shorter first idle | 104, 80, 86 | 2,154, 1,206, 1,094 |
| … now | 73, 54, 61 | 109, 70, 177 |
| `storm --wakes 92 --train 0` on Large, a new crowd's first two storms: `4b00ab4` | 334, 1,250, 602 | 1,265, 8,409, 3,320 |
| … now | 166, 207, 184 | 857, 1,475, 938 |

The second run of `4b00ab4` waited far longer for its host's processors than any other.

These ran on 8 cores of a busy 32-core machine with Linux 7.3, whose other work shared the disk. Only the fall in `unseen`'s CPU is clear of the noise.
`lone unseen --stacks 3 --wakes 45 --idle 0s --rest 500ms`, and the [burst](#bursts) above with `--burst 16,32 --idle 1s --wakes 128`:

| Each run's median | Wait, `a16aed8` | Wait, `b6a7a4f` | CPU, `a16aed8` | CPU, `b6a7a4f` |
|---|---|---|---|---|
| `lone` | 58, 64, 75 | 76, 50, 50 | 136, 126, 137 | 130, 125, 115 |
| `unseen` | 292, 317, 267 | 337, 200, 223 | 479, 406, 448 | 350, 284, 349 |
| `burst` of 32 | 545, 383, 397 | 436, 384, 620 | 132, 100, 100 | 110, 104, 131 |

## Awake

Per second, on One, from `awake --runtimes node --heap-mb 256 --follow 2s`: medians of five pairs of rounds. Plain is nginx, PostgreSQL with one synchronous
standby and the same WAL compression, and Redis. Ours is entered through a random node; `pgbench` (scale 13) and `redis-benchmark` run inside the stack. The host's speed
varies, so trust the ratios.

| Work | Tidewell | Plain | Ratio (range) |
|---|---|---|---|
| Empty request, 1 client | 1,634 | 4,001 | 0.43 (0.37 to 0.44) |
| Empty request, 32 clients | 14,219 | 35,247 | 0.41 (0.38 to 0.42) |
| Reference request, 1 client | 228 | 267 | 0.72 (0.69 to 1.02) |
| Reference request, 32 clients | 1,555 | 1,817 | 0.86 (0.81 to 0.92) |
| `pgbench` load, rows | 583,000 | 788,000 | 0.77 (0.72 to 0.85) |
| TPC-B, 1 client | 435 | 627 | 0.76 (0.58 to 0.88) |
| TPC-B, 8 clients | 2,492 | 3,568 | 0.65 (0.61 to 0.77) |
| Reads, 8 clients | 57,290 | 58,166 | 0.95 (0.93 to 1.12) |
| `redis-benchmark` GET | 81,367 | 84,034 | 0.98 (0.68 to 1.08) |

With many writers PostgreSQL holds its WAL lock through replication here, and not with a standby.

## Asleep

On One, from `sleep --stacks 3 --wakes 300`, and `idle --stacks 1 --runtimes node --sleepers 70` at `108651b`.

| Quantity | Result |
|---|---|
| Sleep after one request, full size, 15 times | 67 ms (60 to 1,004); 17 MB (11 to 73) written until the seal |
| … written on all nodes, with the standby copy and checkpoints | 35 MB (25 to 146) |
| Images of a full-size Node stack | 1,418 MB, 1.07 times its data |
| An idle node with 4 stacks, and with 74 | 12 and 14 MB; 0.12 and 0.23% of a core |
| For each replica of a sleeping stack | 34 KB, no process or descriptor |

A sleep writes its working set again, so it costs more after new routes. The memory figure is resident anonymous memory after a restart, so it includes garbage that is
too little to be trimmed; scale.md has it for thousands of apps.

## Verbs

In ms, one run on One.

| Job at the usual size | Usual | Ten times |
|---|---|---|
| First deploy of 1,000 files, with `initdb` and a 100 MB heap | 1,819 | 5,326 |
| First sleep of 100 MB | 204 | 1,050 |
| Upload 100 MB through another node | 203 | 1,821 |
| Download 100 MB through another node | 143 | 1,661 |
| `logs`, 1,000 lines | 7 | 51 |
| `psql` tunnel, 10 MB out | 27 | 212 |
| `redis` tunnel, 10 MB in and out | 37 | 224 |
| `ls`, 100 apps | 11 | 21 |
