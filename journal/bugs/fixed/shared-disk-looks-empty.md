# Where several nodes shared a disk that other data had nearly filled, replicas went on moving to it until it was cramped.

Status: fixed. Rank C.

**Found by** a tester, a model, with `placement.Lighter` alone. It came with `64527561`, and is not in `193cba1`.

**How it showed.** Two machines have three nodes each. A node of the first holds 20 GiB, and its disk has 430 of 500 GiB free. One of the second holds 10 GiB, with 100 of 2,000 GiB free.
Replicas moved from the first to the second. By the earlier rule they moved the other way.

**Cause.** `gauges` gave each sharer an equal part of the disk's size, whatever was free. New replicas are placed by the same gauge.

**Fix.** A shared disk counts for at most twice its free space, and a move between machines is judged by the sizes that will follow from it. Nothing changes while a disk is half empty.

**What failed.** Four times the free space, as first proposed, still leaves the example's second machine the lighter. The cap alone did not come to rest in the model's fourth seed. With both rules 3,000 seeds do.

**Cost.** Beside machines with one node, a shared disk that is over half full of replicas gets somewhat less than its part.

**Tests.** `TestANearlyFullSharedDiskDoesNotLookEmpty` and `TestMovesBetweenSharedDisksComeToRest` in `internal/cluster/placement`.
