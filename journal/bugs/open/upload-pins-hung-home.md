# If the home's disk hangs in a write of over 1 MiB while the other two are busy, the app is down for 15 s or more.

Status: partly fixed. Rank C.

**Found by** a tester, a model, at `846fa8e1`.

**How it shows.** The disks write 20 MB a second, and another app stores 16 MB every 3 s. The home's disk is frozen during an upload of 4 MB. The app served again after 24.6 to 26.7 s, against 11.4 to 12.2 s at `62b2aab3`.
Beside a neighbour that wrote without a gap it took 50 s in both, in one run each. No write was lost.

**Cause.** [The fix for equally slow disks](../fixed/equal-disks-move-stack.md) takes a bulk write's lag for no proof while both other disks have lately been slow.

**Why that fix stays.** Its bug cut imports and emptied caches with no disk at fault. This one takes a hung disk, and costs only time.

**Fix.** The others' slowness excuses a step only until that has taken 10 s more than their worst recent delay. On real nodes the app served again after 14.9 and 15.5 s, against 22.3 s in one run before.
Imports on equal disks of 5 MB a second stayed in 3 runs of 3. In the two that were traced, a step outlasted that delay by 2.3 s at most.

**Still open.** A takeover is promised within 10 s. But equal disks have taken 9 s over a step, and for so long a hung one looks the same. The neighbour without a gap was not tried again.

**Tests.** `TestBusyDisksExcuseAHungOneOnlySoLong` in `internal/lab/sim`. `TestAnImportLeavesAHungDiskBesideBusyOnes` allows 9 s, and is expected to fail.
