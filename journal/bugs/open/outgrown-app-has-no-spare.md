# An app that has outgrown one replica's disk is down while another of its nodes restarts.

Status: open. Rank C.

**Found by** [a tester of the rules for short disks](../../runs/testers-of-cc730220.md#short-disks), a model.

**How it shows.** Reads get 503 too, after one write was tried, until that node is back. So a rolling upgrade is an outage for such an app. `53947997` refused its writes sooner, and went on serving reads. No write is lost.

**Cause.** It is the price of [going on with the two disks that have room](../../design/one-short-disk.md#leaving-a-follower-behind).

**Not attempted.** `status` and `nodes` should name the nodes that must not be stopped, and a command that rolls the fleet should wait for them.

**Test.** None: it is the design's stated cost.
