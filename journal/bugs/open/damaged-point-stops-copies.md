# A bad block in an old point keeps a last replica from being copied or recovered.

Status: open. Rank A.

Found by a review, and shown by two testers as `old_point_condemns_present`. All are models.

**How it shows.** `recover` from such a survivor fails and the app stays down, though its present data is whole. A lone node gets no second replica, and each try interrupts the app. By reading, a damaged release that only a point names stops new replicas too.

**Cause.** A copy reads every point, and a block that no replica can supply counts as damage to the whole replica.

**Attempt.** A lone voter [is no longer given up](../fixed/lone-voter-condemned.md). A copy cannot just leave the point out, since the state names it and a volume that lacks it counts as damaged. The volume has to name the bad point, and the owner or the recovery has to forget it first. That is not built.

**Test.** `TestABadBlockThatOnlyAPointHasDoesNotStopACopy`, an expected failure.
