# Loading a large heap's skeleton

Topic: Memory. Streaming the pages that pack cuts a large heap's longest chains of faults by two fifths; it has not been timed on a quiet machine. Stands: no, until it is.

**Problem.** [The full-size storm](storm-roofline.md) misses 500 ms on chains of 600 to 1,800 faults, in heaps that are too large to load whole. The pages that pack hold the pointers and small objects.
They are 10 to 15% of such a heap, and 3 to 5% once packed, and a layer's index says which they are.

Each variant ran beside the base with the same seed: 12 wakes of Node, Python and Go with 384 to 768 MB of random records, on one node. The load was over 100 on 32 cores, so only the counts mean much.

| Variant | Commit | Faults on the disk | … of the worst tenth | MB read | MB held | CPU, ms |
|---|---|---|---|---|---|---|
| The base, twice | | 571, 573 | 1,288, 1,342 | 36, 36 | 63, 64 | 474, 434 |
| Load the skeleton once its faults have cost half as much, at the policy's prices | `27a601f6` | 564 | 1,214 | 39 | 71 | 576 |
| Price a window's pages as a large read's: a quarter of before | `42cad4e0` | 493 | 1,048 | 87 | 113 | 443 |
| Both | `42cad4e0` | 460 | 1,024 | 84 | 123 | 521 |
| **From 64 such faults on, load it if the node's backlog lets it end within four times their cost** | `be10f2f5`; with its test, as one commit, `3621a8fc` | 429 | 822 | 44 | 89 | 480 |

The two middle rows ran beside each other, and not beside the base.

- **A wrong guess:** that two thirds of the faults are on the skeleton, as in a prototype without windows. Counted, it was 47%.
- **The policy's prices kept the first rule from firing.** They come from small reads, which make a byte look ten times as dear as in a stream. The loads' own book has the true price.
- **Cheaper windows** save a fifth of the faults, and more than double the bytes. That storm already takes four fifths of the disk.
- **Single requests gained little** from the last variant: they were nearly over when the load was.

**Why it is not in.** The full-size storm is short of cores too, and this adds work to it. Time `full-storm` in turn with and without it, and take it if the slowest tenth falls.
Even then six requests need about 700 reads, one after another.
