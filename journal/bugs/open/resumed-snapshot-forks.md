# A machine that is resumed from a snapshot of its disk and its memory can lose acknowledged writes.

Status: open. Rank A.

Found by the developers, who are models, by reading.

**How it shows.** While the replica that knows better is down, that node and the third go on from old data. The lost writes are [kept and reported](../../design/forked-histories.md) when it returns, within that entry's limits: 256 elections, and a raw tail for a single commit.

**Cause.** The [marks](../../design/old-disks.md) that give an old disk away go back with the memory.

**No fix within the promises.** To itself and to the third node, that machine is one that was paused while the second died. Refusing it would mean that no stack outlives the loss of one node. A hypervisor's generation counter could tell, where there is one; that was not attempted.

**Test.** `TestASnapshotWithTheMemoryLosesNoWrite`, an expected failure.
