# If the home's disk hangs in a write of over 1 MiB while the other two are busy, the app is down for 15 s or more.

Status: partly fixed. Rank C.

**Found by** a tester, a model, at `846fa8e1`.

**How it shows.** The disks write 20 MB a second, and another app stores 16 MB every 3 s. The home's disk is frozen during an upload of 4 MB. The app served again after 24.6 to 26.7 s, against 11.4 to 12.2 s at `62b2aab3`.
Beside a neighbour that wrote without a gap it took 50 s in both, in one run each. No write was lost.

**Cause.** [The fix for equally slow disks](../fixed/equal-disks-move-stack.md) takes a bulk write's lag for no proof while both other disks have lately been slow.

**Why that fix stays.** Its bug cut imports and emptied caches with no disk at fault. This one takes a hung disk, and costs only time.

**Fix.** The others' slowness excuses a step only until that has taken 10 s more than their worst recent delay. On real nodes the app served again after 14.9 and 15.5 s, against 22.3 s in one run before.
Imports on equal disks of 5 MB a second stayed in 3 runs of 3. In the two that were traced, a step outlasted that delay by 2.3 s at most.

**The rest.** Equal disks have taken 9 s over a step, and by the log a hung one looks the same. But a swamped disk goes on finishing requests, and the kernel counts them. A home whose device has finished nothing for 6 s, and whose step is 7 s old, now leaves however busy the others are.
A second cause showed on real nodes: time counted only while the others committed every 750 ms, which busy disks do not. For a dead disk, one commit in the last 3 s now suffices.

Such a load was served again after 39 s before, after 12, 32 and 34 s with the first part, and after 9.4, 13.3 and 13.4 s with both. The stack left after 7 s each time. The rest is its boot on disks that are behind their load, which the manual counts as a fault of its own.

**Still open.** A file system without one device, or a device that others still use, keeps the earlier rule.

**Tests.** `TestAnImportLeavesAHungDiskBesideBusyOnes` and `TestBusyDisksExcuseAHungOneOnlySoLong`, in `internal/lab/sim`. The first is expected to fail for a device that goes on counting.
