# On a machine with swap and no cgroups of version 2, memory that an app has given back with `MADV_FREE` counts against its limit after a wake, so it can boot.

Status: partly fixed. Rank C6.

Found by a tester of the engine's fixes, a model. It came with [a fix](../fixed/sleep-lifts-memory-limit.md), and is not in `5369cf9`.

**How it showed.** An app of 128M that used and freed 20 MiB for each request was stopped cleanly at a later sleep.

**Cause.** The image kept lazily freed pages, and nothing takes them back from there. They got in by two ways: they were still in memory at the save, or they were freed
before they had come in, which leaves their markers in place.

**Fix.** A save has the kernel reclaim each private area for which `smaps` shows such pages (`engine/pager/lazy_free.go`). It leaves out a page that was freed before it came in, where a fault would have given zeros too.
The kernel does not reclaim a page that forks share, so those are still saved, once.

**What it could harm.** A page that is written to after `MADV_FREE` must stay, and the test checks one in each range. The reclaim walks the whole area, and may split its huge pages, also in a save that is then called off.
Areas with nothing lazily freed are not touched. The lead, a model, saw by reading that the reclaim ignores `memory.swappiness`, and could send the whole area to swap. So it is left out on a machine
that has swap, unless the node has cgroups of version 2, which forbid it. There such pages still count. We could not try a machine with swap.

**Test.** `TestLazilyFreedMemoryDoesNotPileUpOverSleeps`, with a case for each way. The find was `lazy_free_boots`. `TestLazilyFreedMemoryDoesNotPileUpWhereItCouldSwap` shows what remains, and is expected to fail:
it tells the save that the machine has swap, and the save then refuses the program for its memory. No script shows it on real nodes, since that would have to turn swap on for the whole machine.
