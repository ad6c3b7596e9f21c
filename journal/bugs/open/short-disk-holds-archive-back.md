# While a replica's disk is down to its last 96 to 288 MiB, an app's writes are not archived.

Status: partly fixed. Rank A.

**Found by** a model that listed the manual's limits. It is what the fix for [apps without history](../fixed/app-without-history-not-archived.md) left.

**How it showed.** The app still took writes, but the archive stayed at its last point until there was room, as `status` reported. For a large app that began with 8 GiB still free.

**Cause.** An upload is the difference of two points, and none was made while any replica's disk was short.

**Fixed.** With an archive, a short disk still takes routine points. Only the newest and those that uploads build on stay, in at most 64 MiB, and in half of what may be overwritten. An upload ends if the disk fills under it.

**Left.** In the last 64 to 256 MiB, by the app's size, a shared block cannot be overwritten, so a point would make a database fail that otherwise runs. Points stop 32 MiB before that.
A lower floor for the archive's points was worked out and not built: a volume cannot tell their blocks from a mark's or a fork's, which would then use up the margin for good.

**Tried, and taken back.** Below that floor a point was made at each sleep, and dropped before the next mount. The write was archived. But each wake then caused a whole upload, whose descent nothing proves: five empty commands left five more copies as "another history", which is never deleted. That needs a record of descent that outlasts the points.
[There is one now](../fixed/own-past-as-another-history.md), but the attempt was not repeated: each wake would still upload the whole app.
Above the floor that record has cured the same pile-up. Without it, three overwrites of 70 MiB on a short disk left three other histories, and with it none.

**Cost.** An app that overwrites more than that room in a minute is uploaded whole each time, and each copy stays for a day. One that overwrites the disk's whole spare room within the 2 s between two looks gets `ENOSPC` until the next.

**Tests.** `TestWhatAShortDiskStillTakesIsArchived` in `test/faults`, whose assertion at 80 MiB is expected to fail, `TestWholeUploadsFromAShortDiskAreOneHistory` there, with the tag `long`, and `TestAnUploadEndsOnlyIfTheDiskFillsUnderIt`.
