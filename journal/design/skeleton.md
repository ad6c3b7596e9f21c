# Chains of faults in a large heap

Topic: Memory. What the chains in heaps of 512 MB to 2 GB are made of; pages that pack are bought by ranges, and an allocator's chunks whole. Stands: yes.

**Problem.** [The full-size storm](../runs/storms-beside-193cba1.md) misses 500 ms on chains of 1,400 to 2,900 faults, in heaps that are too large to load whole.

## What the pages are

We logged every fault of nine wakes of Node with 1 GB, and Python and Go with 512 MB: its address, its place on the disk, and whether its page packs. Those that pack, the **skeleton**, hold pointers and small objects.
They are 10 to 15% of such a heap, and a layer's index says which they are.

| Kind | How it shows | Why no working set has it |
|---|---|---|
| A record's body | One raw page, anywhere | A request reads 232 records of an eighth of the heap. Six at once meet two to five routes that the stack has never served, and 32 records of each are drawn afresh |
| The way to it, in Python | An array and two small objects, which pack, in arenas of their own | The same |
| … in Go | An array, two pages of pointers in every 56, and a key among 255 others, which does not pack | The same |
| … in Node | A page that packs, about one in 16, all over the heap | The same |
| V8 working through a chunk | Three or four neighbouring pages in every 16 of one 256 KB chunk, then any other chunk: about ten faults each. It was most of the longest chain. We take it for the free lists, used as objects are promoted | They are other chunks each time |

So the chains are mostly the requests' own data, which nothing seen before the sleep predicts. The benchmark's fixed records follow a constant stride, but only because it hashes so; we did not build a detector for that.

## The rules

- **Faults on the skeleton are counted apart,** and buy the skeleton of a range of 1 to 64 MB, in many reads beside the process. Before, they made a range look dense, and so bought windows of bodies, each in a fault of its own.
- **Windows are aligned in memory.** V8's chunk heads are stored apart, so a window that was aligned on the disk straddled two chunks.
- **The third fault in a chunk brings all of it.** If the next chunks go the same way, up to eight are brought at their first fault before one is tried again.

RESULTS

## Earlier: the whole skeleton at once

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
