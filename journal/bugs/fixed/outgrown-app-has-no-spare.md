# An app that has outgrown one replica's disk is down while another of its nodes restarts.

Status: closed. Rank C.

**Found by** [a tester of the rules for short disks](../../runs/testers-of-cc730220.md#short-disks), a model.

**How it shows.** Reads get 503 too, after one write was tried, until that node is back. So a rolling upgrade is an outage for such an app. `53947997` refused its writes sooner, and went on serving reads. No write is lost.

**Cause.** It is the price of [going on with the two disks that have room](../../design/one-short-disk.md#leaving-a-follower-behind).

**Closed as a limit.** [`roll`](../../design/rolling.md) stops no node of an app with a voter that is behind or has no copy, and `status` names the two that must not be stopped. `nodes` does not, as that would ask every group at each listing.

**Test.** `TestAVoterIsUnfitUntilItIsVouchedForAndHasCaughtUp`, where the voter is behind for another reason.
