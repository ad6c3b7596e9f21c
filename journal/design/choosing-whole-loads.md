# Choosing between a whole load and paging

Topic: Memory. A part is loaded whole only where that costs less than the faults that its earlier wakes had. Stands: yes.

**Problem.** [Whole loads](whole-restores.md) were made wherever the node could finish one in 100 ms. That helped the light storm, but [`lone`, `burst` and `slow-disk` took 1.7, 1.6 and 2.1 times as long](../runs/what-whole-loads-cost.md) as in `193cba1`.
The rule never asked what paging would have cost, nor what the load cost other wakes. And a whole wake has no faults, so its working set learned nothing.

## The rule

A part is loaded whole if *its load's time × (1 + half the other stacks that are waking)* is less than *what paging is expected to cost it*. The limits of 100 ms and of memory stay.

| Piece | Why |
|---|---|
| The image keeps a **toll**: a moving average of the faults and bytes of each paged wake's first burst | Size cannot tell a heap that a request walks from one that it only looks into. It is a count, so a busy node does not spoil it |
| Where no wake has shown one, it is guessed from how well the memory packs | Memory that packs is pointers and small objects. In the prototype a new route took 122 to 295 ms in 255 MB of objects, against 45 to 64 for loading them |
| A whole wake moves the toll back towards the guess | Or one collection would have a part loaded whole for ever |
| Other wakes count | In a burst the cores and the disk are shared, while chains of faults overlap. The backlog alone let the first 100 ms of loads through, and more as those ended |
| Whole wakes are not counted as lessons | A page's first fault counts for less the more wakes have done without it, and they had been among those |

## The cause, alone

Commit `9bbb0b75` switches the rule in running nodes (`exp/run.sh`). Only one run of `lone` came back: our time limit cut the next scenario off, and its mounts spoiled the rest. So `burst` and `slow-disk` ran without whole loads only [later](pricing-streams.md),
and no piece of the rule has a figure of its own. The rows followed each other on the same three stacks with random heaps of 128 MB, 15 wakes each, on a 32-core machine. Milliseconds:

| In this order | p50 | p90 | Slowest | CPU | Faults on the disk | MB read |
|---|---|---|---|---|---|---|
| The rule, with a guess of 33 ms and faults of 300 µs | 91 | 102 | 107 | 249 | 28 | 114 |
| Whole, by the first rule | 99 | 109 | 112 | 269 | 24 | 124 |
| Paging alone | 69 | 153 | 216 | 201 | 192 | 26 |
| The rule again, after those paged wakes | 53 | 64 | 109 | 134 | 80 | 6 |

Whole loads were the cause in `lone`. After ten of them each, the stacks still had their route to learn.
**A wrong guess:** that 33 ms would leave such a heap to paging. Most wakes were whole, and so showed nothing. The guess is now 25 ms over the square of the packed share (3.75 for a server), and a fault 250 µs.

## Beside `193cba1`

The two ran in turn with seeds 8401 to 8403 and [the earlier sizes](../runs/what-whole-loads-cost.md). `a4d4419e` also has [the skeleton](skeleton.md) and other work. No request was missed.
The cores waited 30 s for their host in `193cba1`'s first run, and under 1 s in the others.

| ms, each run | `193cba1` | `a4d4419e` | Ratio of medians | … with the first rule |
|---|---|---|---|---|
| `lone`, 15 wakes a run: p50 | 53, 40, 47 | 42, 51, 45 | **0.96** | 1.7 |
| … p90 | 97, 57, 60 | 82, 133, 91 | 1.5 | 1.6 |
| … slowest | 435, 263, 62 | 82, 143, 143 | 0.5 | 1.3 |
| … CPU a wake | 154, 118, 115 | 144, 188, 148 | 1.25 | 2.5 |
| … MB read by the answer | 16, 20, 8 | 59, 81, 40 | | |
| `burst` of 16, 32 wakes: p50 | 137, 145, 133 | 152, 155, 160 | **1.13** | 1.6 |
| … p90 | 173, 158, 167 | 234, 232, 265 | 1.4 | 1.2 |
| … slowest | 174, 196, 188 | 257, 276, 293 | 1.5 | 1.2 |
| … CPU a wake | 98, 101, 95 | 136, 142, 151 | 1.45 | |
| … MB read by the answer | 8, 8, 6 | 27, 24, 25 | | |
| `slow-disk`, 38 wakes: p50 | 156, 72, 106 | 232, 109, 353 | **2.2** | 2.1 |
| … p90 | 394, 309, 412 | 593, 453, 535 | 1.4 | 2.2 |
| … slowest | 762, 746, 851 | 787, 752, 797 | 1.0 | 2.3 |
| … next requests, p90 | 133, 38, 138 | 224, 37, 151 | 1.1 | 0.8 |
| … MB read by the answer; faults | 22, 21, 20; 176, 158, 149 | 26, 26, 26; 76, 71, 91 | | |

The light storm has kept its gain, though only the new code ran it. `mixed-storm --quick --wakes 92` with seeds 8101 to 8103 had a p50 of 68, 77 and 72 ms, a p90 of 157, 140 and 157, and a slowest wake of 440, 267 and 431, for 340, 324 and 322 ms of CPU.
[The first rule](../runs/storms-beside-193cba1.md) had 66, 98 and 72; 153, 219 and 140; and 450, 625 and 489, in another run. The three slowest wakes spent 154 to 269 ms in the app's faults, 1 to 39 in the servers', and 39 to 97 running. One spent 149 on its route.

**What is left.**

- **`slow-disk`'s median is no better.** Suspects, [since tried in part](pricing-streams.md): a load is priced at four times the disk's measured speed until one has been late, and a capped disk is quick for a moment; windows add bytes.
- **A burst still loads too much.** Its mean wake waits 56 to 68 ms for pages, against 19 to 24. Small parts pack well, so their guess is high, and both bursts were among their first wakes. The guess should probably grow with size.
- **`lone` still loads some wakes whole,** by its bytes a third to a half. A first paged wake is dear, which likely tips the toll.

## Not built

- **The working set first, and the rest always streamed behind it.** It spends a whole load's bytes and processor time, which are what `burst` and `slow-disk` lack. A fault also queues behind the stream's 3 MB, about a millisecond by estimate.
  The prototype's `race` gained nothing either. The rest is still streamed [once faults have cost as much](faults-without-convoys.md).
- **Paging now and then on purpose,** to test the guess. So a heap of objects that only ever serves one known route stays whole, unless a crowd has it paged. Each such trial would be one of a storm's slowest wakes.
- **A first working set** needed nothing new: [surveys](first-wake.md) give one before the first sleep.

## The rule in full

A part is **loaded whole** before it runs if that costs less than its faults would, and can end within 100 ms, or 200 with forked workers. A part whose working sets together are half of it gets any time.
The cost of faults is learned from the part's paged wakes, and at first guessed from how well its memory packs. The node times its loads, so busy cores, a slow disk or other wakes leave more parts to paging. A quarter of the node's memory, and of the part's limit, must stay free.
PostgreSQL's buffers are left out if only they do not fit. A parent is loaded before it forks its workers, so they share its pages as before.
Such a part has no markers, and its working set learns nothing. `tidewell node --eager-restore` loads every part whole, for comparison.
