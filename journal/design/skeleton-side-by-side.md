# A large heap's skeleton lies side by side

Topic: Speed under load. A save gathers the pages that pack, and a page load buys them after some dozen faults. That takes a quarter of the faults off the longest chains.

## The problem

We logged every fault of six requests on new routes to a heap of 2 GB. Each request reads 201 records, so 1,250 faults are their bodies, which nothing predicts. But Node took 880 more on its [skeleton](skeleton.md). The earlier studies had 250, from smaller heaps.

- V8 maps its chunks at random addresses, and a save goes by address. So one route's objects lie all over the layers, a few pages in each chunk, and a range of them took a read for each island. The policy saw that price and rightly bought little, late.
- What it bought were 900 small reads, in the same queue as the chain.

## The changes

| | Rule |
|---|---|
| Gather | A save of over 256 MB gives the pages that pack their own run of IDs, and writes them 512 KB at a time among the others. Compaction keeps them apart |
| Wide ranges | The skeleton is bought by ranges of up to 1 GB, not 64 MB. A range's price leaves out the parts that are bought |
| Abreast | In a large heap, each waiting request is expected to fault as much as the first, as far as processors are free |

The format does not change: an image may always put any block anywhere. A standby takes blocks by ID, so its copy is gathered too. An image from before stays as it is until the app boots again.

Faults on the skeleton, in means of three or four wakes on a busy machine:

| | Node | Python | Go |
|---|---|---|---|
| Before | 877 | Not run | Not run |
| Gathered, with ranges of 64 MB | 773 | 624 | 445 |
| … wide ranges | 425 | 477 | 328 |
| … abreast | 170 | 148 | 245 |

Go's six threads go on faulting while its skeleton comes.

On a quiet machine the three together took the median wait from 517 to 414 ms for Node, from 434 to 407 for Python, and from 280 to 268 for Go, for no more processor time. [The table](chains-without-sleeping.md#what-each-part-gains) has the steps.

**Cost.** Such a wake reads up to 45 MB more, and holds the whole skeleton, a tenth of its heap. The manifest of 2 GB of Node grows from 1.3 to 1.7 MB, since each island is an extent. Where skeleton and data take turns more often than one page in eight, the writer leaves them together.

## Not built

- **A layer with two regions,** raw and packed, needs no more extents. It would change the format, and so transfers, archives and half-upgraded clusters.
- **Listing the skeleton in the hot file** takes 32 bytes of manifest for each page, where an island takes 48 in all.

**Tests.** `TestALargeHeapsSkeletonIsSavedSideBySide`, `TestAGatheredSkeletonComesInFewReadsAlsoAfterCompaction`, `TestGatheringLeavesFewExtentsWhereThePagesTakeTurns` and `TestAPageLoadSoonBuysASkeletonThatOneRequestDoesWithout`.
