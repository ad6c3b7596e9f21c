# Where several nodes share a disk that other data has nearly filled, replicas go on moving to it until it is cramped.

Status: open. Rank C.

**Found by** a tester, a model, with `placement.Lighter` alone. It came with `64527561`, and is not in `193cba1`.

**How it shows.** Two machines have three nodes each. A node of the first holds 20 GiB, and its disk has 430 of 500 GiB free. One of the second holds 10 GiB, with 100 of 2,000 GiB free.
Replicas now move from the first to the second. By the earlier rule they moved the other way.

**Cause.** `gauges` gives each sharer an equal part of the disk's size, whatever is free. New replicas are placed by the same gauge.

**Its limit,** by reading. A cramped node takes no replica, so a tenth of the disk or 16 GiB stays free, whichever is less. But its apps then have little room to grow, and [lose automatic points](../fixed/short-disk-drops-young-marks.md).

**A way.** Share out the free space plus the bytes of all sharers, which a node does not know yet. Capping the size at four times the free space needs no new report, but was not tried for moves back and forth.

**Test.** `TestANearlyFullSharedDiskStillLooksEmpty` in `internal/cluster/placement`, with the tag `long`, passes only while the bug shows.
