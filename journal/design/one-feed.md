# One feed for all that is loaded beside a process

Topic: Memory. Ranges and streams overlapped, and read a heap up to three times; one app's ranges starved another's stream. They now share a feed and a class. Stands: yes.

## The problem

We logged every fault, load and turn at the disk in storms of eight to ten apps, with heaps of objects, text and bytes of 192 to 768 MB. One node had six cores.

- **Loads overlapped.** Each range of [the skeleton](skeleton.md), and the rest, listed its pages when it began. A heap of objects is all skeleton, and the ranges nest. One wake of Go with 488 MB so ordered 642 MB of ranges and a stream of 348, all at once, and took 804 ms.
- **They went in the order of the disk,** wherever the process was.
- **Streams starved.** Ranges had the class of working sets. While those of other apps kept the lane full, a stream got no turn: we saw waits of 0.9 to 1.4 s for one read, while the app took 6,000 faults.

## The design

A store has one feed, of portions of 256 blocks. An order marks portions. A worker takes the first marked one from the latest fault on, and only then looks what it lacks.
A second feed serves the background, whose reads may wait long. All loads beside running apps have one class, behind wakes' working sets, and the longest wait goes first.
They may use three quarters of the cores. Ranges had half, and a stream all.

## How it was measured

The machine's one disk had gigabytes of others' traffic in each storm, and two runs of 200 and 290 wakes told nothing apart. So the cluster was put in memory, behind a model of a disk:
one queue, 12 µs a request, 3.5 GB/s, and 35 to 50 µs on top. The processors' pressure was taken from the node's own cores. **No figure below is from a real disk.**

Each storm was repeated once for each variant, with new records on the same routes. Six requests came at once in 60% of the wakes, so this is harsher than `variety`.
A ratio is the geometric mean over pairs of wakes, for the slowest three tenths. Each run has only four to nine different storms, and **a difference under a tenth is noise.**

| Run | Variant | Slow wakes | Next requests: p99, ms | MB read a wake |
|---|---|---|---|---|
| 31 pairs, one wake at a time | Before | 1 | | 285 |
| | The feed on half of the cores, with [thick records](thick-records.md) | 1.15 and 1.33, by class | | 258, 282 |
| | … on five of six, and a deeper queue | 1.01 | | 271 |
| 50 pairs | Before | 1 | 145 | 296 |
| | The feed on five cores | 0.98 | 113 | 247 |
| 48 pairs | Before | 1 | 321 | 374 |
| | The feed on five cores | 0.95 | 311 | 328 |
| 72 pairs, denser storms | The feed, with ranges as working sets | 1 | 437 | 409 |
| | … only until the first answer | 0.93 | 427 | 400 |
| | **… one class** | 0.86 | 264 | 384 |
| 50 pairs | Ranges as working sets, against before | 0.78 | 106, against 165 | 313 |
| | One class | 0.80 | 129 | 347 |
| | Streams as working sets too, while a request waits | 0.87 | 154 | 324 |

The last run's variants also bought sooner, and later runs did not repeat its ratios, so its base was probably unlucky.

**So the feed by itself reads a seventh less, and gains no time that we can show.** One class gains where storms are dense: reads that waited over 300 ms for a turn fell from 390 to 276, and the slowest tenth from 816 to 663 ms.

| Elsewhere, all changes against before | Slow wakes | The others |
|---|---|---|
| Reference heaps of 384 to 1,536 MB, 28 pairs | 1.03 | 1.01 |
| Two cores, heaps of 64 to 256 MB: 36 pairs; 54 pairs | 1.02; 0.98 | 1.08; 0.99 |
| … their next requests' p99 | **253 against 103; 179 against 159**, of about 160 requests | |
| A lone collection or walk of 640 MB, about 40 wakes each | No difference | |

## The floor, and wrong guesses

A page costs about 5 µs of a core, half to unpack and check and half to place. Five cores reached 2 to 3.8 GB/s. A collection of 640 MB from sleep takes 430 to 610 ms, where it takes 60 to 320 awake and the disk needs up to 180.
Its first 100 to 130 ms go by windows.

- **We took a load on idle cores to be free for the process.** It is not: on the real disk a fault took 85 µs in a quiet chain, and 400 to 700 beside a load. So a MB costs about as much as four faults, and a route of 230 records in 48 MB is at the break-even.
- **Keeping a feed to one read in flight** made faults quick again, and slow wakes 1.6 to 1.8 times as long. That was 16 pairs on the shared disk.
- **Counting a collection's windows sixteenfold,** not fourfold, showed no gain in 30 wakes.

## Left

- In a dense storm a feed still waits up to a second behind older ones.
- After a stall of some seconds, a stream's price stayed at twelve times the true one for over ten seconds. That is [fixed since](../bugs/fixed/stall-prices-streams.md).

**Tests.** `TestLoadsThatOverlapReadEachPageOnce`. The order of the portions and the class have none.
