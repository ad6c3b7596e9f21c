# While an app's only disk, or two of its three, are down to the last 96 to 288 MiB, its writes are archived only once it sleeps, and a large app's hours later.

Status: partly fixed. Rank C.

**Found by** a model that listed the manual's limits. It is what the fix for [apps without history](../fixed/app-without-history-not-archived.md) left.

**How it showed.** The app still took writes, but the archive stayed at its last point until there was room, as `status` reported. For a large app that began with 8 GiB still free.

**Cause.** An upload is the difference of two points, and none was made while any replica's disk was short.

**Fixed.** With an archive, a short disk still takes routine points. Only the newest and those that uploads build on stay, in at most 64 MiB, and in half of what may be overwritten. An upload ends if the disk fills under it.

**Fixed: below the floor, for an app that sleeps.** In the last 64 to 256 MiB, by the app's size, a shared block cannot be overwritten, so a point would make a database fail that otherwise runs. Points stop 32 MiB before that.
But a sleeping app overwrites nothing. So a sleep still makes a point, down to 32 MiB, and the next mount drops it first. With 62 MiB free, a database took updates through three wakes, and was archived again about six minutes later.

The first such attempt was taken back: five empty commands left five more copies as "another history", which is never deleted. [A record of descent](../fixed/own-past-as-another-history.md) has cured that.

**Fixed: one disk of three.** It is [outvoted](../../design/one-short-disk.md), and has no say over points. What is left is a delay that `status` reports, with every write on the cluster's disks, so it ranks as an outage.

**Left.** An app that stays awake there gets no point. A lower floor for the archive's points was worked out and not built: a volume cannot tell their blocks from a mark's or a fork's, which would then use up the margin for good.
And with its base gone, each upload is whole. So the next point waits 8 s for each MiB of the app, or 6 hours at most, from when the last was dropped.

**Cost.** An app that overwrites more than that room in a minute is uploaded whole each time, and each copy stays for a day. One that overwrites the disk's whole spare room within the 2 s between two looks gets `ENOSPC` until the next.
Below the floor a wake takes one more commit, and an app adds up to 11 GiB a day to the archive, or four copies if that is more.

**Tests** in `test/faults`: `TestWhatAShortDiskStillTakesIsArchived` and, with the tag `long`, `TestWholeUploadsFromAShortDiskAreOneHistory` and `TestAnAppThatStaysAwakeOnAnAllButFullDiskIsArchived`, which is expected to fail. Also `TestAnUploadEndsOnlyIfTheDiskFillsUnderIt`.
