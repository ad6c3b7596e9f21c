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

## Not built

- **The working set first, and the rest always streamed behind it.** It spends a whole load's bytes and processor time, which are what `burst` and `slow-disk` lack. A fault also queues behind the stream's 3 MB, about a millisecond by estimate.
  The prototype's `race` gained nothing either. The rest is still streamed [once faults have cost as much](faults-without-convoys.md).
- **Paging now and then on purpose,** to test the guess. So a heap of objects that only ever serves one known route stays whole, unless a crowd has it paged. Each such trial would be one of a storm's slowest wakes.
- **A first working set** needed nothing new: [surveys](first-wake.md) give one before the first sleep.
