# Memory that an app had given back with `MADV_FREE` counted against its limit after a wake, so it could boot.

Status: fixed. Rank C6.

Found by a tester of the engine's fixes, a model. It came with [a fix](../fixed/sleep-lifts-memory-limit.md), and is not in `5369cf9`.

**How it showed.** An app of 128M that used and freed 20 MiB for each request was stopped cleanly at a later sleep.

**Cause.** The image kept lazily freed pages, and nothing takes them back from there. They got in by two ways: they were still in memory at the save, or they were freed
before they had come in, which leaves their markers in place.

**Fix.** A save has the kernel reclaim such pages, in each private area for which `smaps` shows some (`engine/pager/lazy_free.go`). It leaves out a page that was freed before it came in, where a fault would have given zeros too.
The kernel does not reclaim a page that forks share, so those are still saved, once.

**What it could harm.** A page that is written to after `MADV_FREE` must stay, and the test checks one in each range. The reclaim may split huge pages, also in a save that is then called off.
The first fix reclaimed the whole area. A developer, a model, saw by reading that this ignores `memory.swappiness`, and could send the area to swap, so it was left out on machines with swap and cgroups of version 1.
Now the save names only the pages that `/proc/kpageflags` shows as anonymous and not backed by swap. By our knowledge of the kernel, a reclaim that finds such a page dirty keeps it in memory. That costs one read for each resident page of those areas.
We could not try a machine with swap.

**Test.** `TestLazilyFreedMemoryDoesNotPileUpOverSleeps`, with a case for each way, and `TestOnlyPagesThatCannotGoToSwapAreReclaimed`. The find was `lazy_free_boots`.
