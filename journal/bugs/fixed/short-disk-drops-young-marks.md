# One replica's short disk dropped an app's marks and ways back on all replicas

Status: fixed. Rank A.

**Found by** testers, models, [on a small disk](../../runs/breaking-points.md#a-small-disk) and in [the last check](../../runs/last-check.md).

**How it showed.** Other data filled one disk for 14 s, and every mark went. A neighbour's writes, backup or build could do the same.
So could a rewind to a larger past, which made its own disk count as short, and lost the way back that it had just printed.

**Cause.** All points shared one room, which fell to 64 MiB and then to nothing on one reading of one disk. The oldest went, whatever they were.

**Fix.** Points [have ranks](../../design/who-gives-way.md), and a disk has a say only over the automatic ones. If marks leave a disk too little, writes are refused.

**Cost.** An app can now get `ENOSPC` where it would have lost its marks. On a tight disk, a busy app's points are counted every 2 s.

**Tests.** `TestAShortDiskDropsOnlyAutomaticPoints` and `TestOnlyTheAppsOwnRoomDropsAMarkAndNoneDropsAWayBack`.
