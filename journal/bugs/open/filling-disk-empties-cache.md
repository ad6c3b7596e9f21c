# An awake app whose home's disk fills within seconds moves as after a crash, with an empty cache.

Status: partly fixed. Rank C.

**Found by** a tester, a model, in two runs of two. The home had 80 MiB left, the cache held 110 MiB, and the app added 3 MiB a second to an empty `/data`. It left with no keys, and a request got 502.

**Cause.** An app whose keys do not fit on the disk [stays until a write is refused](../fixed/short-home-empties-cache.md). A volume under 64 MiB is never refused, so its writes went on until the replica failed.

**Fixed.** It now also leaves once under 48 MiB are free. The tester's script then kept the keys in one run of two.

**A wrong guess:** we first took 32 MiB, and nothing changed. Below that a disk counts as failed, and the node no longer asks whether it is short.

**Left.** That leaves 16 MiB in which to notice, and the node looks once a second, four times. To try: leave at once if the keys do not fit and the room is falling, and let a disk that counts as failed still send its keys from memory.

**Tests,** both in `make test-long`. `TestAnAppThatIsRefusedNoWriteLeavesAnAllButFullDiskWithItsKeys` failed without the fix. `TestAnAppLeavesADiskThatFillsWithinSecondsWithItsKeys` is expected to fail.
