# Stopping the next node soon after a reboot stranded stacks.

Status: fixed. Rank C.

Found by the tester of [the rule for old disks](../../design/old-disks.md), a model, as `rolling_reboot_strands_stacks`. It was never released.

**How it showed.** Apps answered 503 for as long as the second node was away.

**Cause.** Sleeping replicas asked for their vouchers at the pace of the checks, 160 a second, and nothing waited for that.

**Fix.** A starting node asks at once, before it is ready. A stopping one has the nodes that it probes finish asking it first.

**Cost.** Up to 2 s of a start after a reboot, and up to 20 s of a stop just after one.

**Test.** `TestARebootedNodeIsVouchedForOnceItHasStarted` and `TestVouchersAreGatheredAtOnce`.
