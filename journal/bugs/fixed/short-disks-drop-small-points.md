# Two short disks dropped all of an app's automatic points, however little they held.

Status: fixed. Rank A.

**Found by** a tester, a model, whose points held 36 KiB. It is what [outvoting one short disk](../../design/one-short-disk.md) left.

**Cause.** A short disk left automatic points no room at all, though dropping such points frees nothing.

**Fix.** A short disk shares out 128 MiB evenly among its groups, the directory's included, and an app's points stay while they fit its share: about 2 MiB on a small node, and 64 KiB beside 2,000 apps.
A fixed allowance for each app was rejected, since thousands of them would keep a disk short that their points could free.
The points [give way before they would cost a write](../fixed/short-disk-holds-archive-back.md). A short disk still makes no new one, but for the archive.

**Cost.** A short disk frees up to 128 MiB less.

**Test.** `TestAShortDiskKeepsSmallPointsUntilTheyWouldCostAWrite`.
