# Forks and restores could fill a disk to its last byte

Status: fixed. Rank A.

**Found by** a review, and then by testers of forks and of the archive, all models.

**How it showed.** Eight forks overwrote a file of 130 MiB on disks of 1,100 MiB, and a neighbour's database lost its connection. A restore of 700 MiB into 1,350 did the same.

**Cause.** Overwriting a block was never refused, as it once freed the old one. Forks and restores asked for no room.

**Fix.** A block that a point, a lender or a borrower also has [counts against the disk when it is overwritten](../../design/who-gives-way.md). A fork needs room for its database, and a restore for its data.

**Cost.** Below 64 to 256 MiB free, a write inside a file can fail, a table's too. Each overwrite looks at three bitmaps under the store's lock; that was not timed.

**Tests.** `TestOverwritingSharedBlocksTakesRoomOnTheDisk`, and for the restore `TestAShortDiskDropsOnlyAutomaticPoints`.
