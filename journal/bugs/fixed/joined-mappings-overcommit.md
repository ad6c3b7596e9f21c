# An app whose untouched allocations add up to more than the node's memory boots at its wake.

Status: fixed. Rank C6.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** The sleep succeeded with many allocations of 1 GB, and the image was then unusable.

**Cause.** The kernel joins neighbouring allocations into one mapping. The wake asked for that in one call, which the overcommit check refuses.

**Fix.** Such an area is mapped in pieces of half the machine's memory, which join again. A fork of it would be refused too, so each process maps its own.

**Test.** `TestUntouchedTablesMayAddUpToMoreThanTheMachineHas`. The find was `sparse_tables_boot`.
