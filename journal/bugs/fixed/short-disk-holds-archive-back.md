# On a nearly full disk, an app's writes were archived only once it slept.

Status: fixed. Rank C.

**Found by** a model that listed the manual's limits. It is what the fix for [apps without history](../fixed/app-without-history-not-archived.md) left.

**How it showed.** The app still took writes, but the archive stayed at its last point until there was room, as `status` reported. For a large app that began with 8 GiB still free.

**Cause.** An upload is the difference of two points, and none was made while any replica's disk was short.

**Fixed.** With an archive, a short disk still takes routine points. Only the newest and those that uploads build on stay, in at most 64 MiB, and in half of what may be overwritten. An upload ends if the disk fills under it.

**Fixed: below the floor, for an app that sleeps.** In the last 64 to 256 MiB, by the app's size, a shared block cannot be overwritten, so a point would make a database fail that otherwise runs. Points stop 32 MiB before that.
But a sleeping app overwrites nothing. So a sleep still makes a point, down to 32 MiB, and the next mount drops it first. With 62 MiB free, a database took updates through three wakes, and was archived again about six minutes later.

The first such attempt was taken back: five empty commands left five more copies as "another history", which is never deleted. [A record of descent](../fixed/own-past-as-another-history.md) has cured that.

**Fixed: one disk of three.** It is [outvoted](../../design/one-short-disk.md), and has no say over points. What is left is a delay that `status` reports, with every write on the cluster's disks, so it ranks as an outage.

**Fixed: an app that stays awake there.** A lower floor had been worked out and not built, since a volume could not tell a point's blocks from a fork's, which would use up the margin for good. It now can.
Below the floor the archive's points get a `volume.Grant` of at most 16 MiB, and of a quarter of what is free beyond 32 MiB. Only blocks that points alone hold draw on it, and an app with a mark gets none.
When it is spent, the write waits while the automatic points are dropped, and is then tried again. So a point no longer costs a write, even between two looks at the room, and a wake no longer drops the sleep's point first.
An app that overwrites little keeps its base, and is uploaded by differences as anywhere else.

**Cost.** A write that spends the grant waits for one commit. An app that overwrites more than the grant loses its base, and is then uploaded whole: 8 s later for each MiB of the app, or 6 hours at most. Each such copy stays for a day, which adds up to 11 GiB a day, or four copies if that is more.
Under 32 MiB a disk has failed, and no point is made.

**Tests** in `test/faults`: `TestWhatAShortDiskStillTakesIsArchived` and, with the tag `long`, `TestWholeUploadsFromAShortDiskAreOneHistory` and `TestAnAppThatStaysAwakeOnAnAllButFullDiskIsArchived`. Also `TestAnUploadEndsOnlyIfTheDiskFillsUnderIt`.
