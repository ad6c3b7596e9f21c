# With no fault in force, a request that waits over 4.5 s for an app to boot is refused, and one check saw refusals that nobody has explained.

Status: partly fixed. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 44.

**How it showed.** The drain of an app with 1.5 GB of fresh memory gave a 503. One check counted 143 refusals in its first 2 s. A scheduled call was also missed during a fault. See [checker](../../design/checker.md).

**Cause.** In a drain, saving and copying a large heap takes longer than a request may be held. The rest is not established, and has not repeated.

**Fix.** A refusal is due within 5 s, but an answer is not. So an entry that has held a request for 2 s asks the replicas whether one is handing the stack over. If so, the request waits for the new home.
A replica says yes only if the app has been up and a quorum answers, since a request that is held past the 5 s can no longer be refused. An app's requests share one question a second.

Copying the image ahead of the move was considered. It would shorten the hold, but not bound it.

**Cost.** If a fault strikes late in a hand-over, or that takes over 2 minutes, the request gets a 504 with `Retry-After` where it got a timely 503.

Boots after a crash or a new kernel are now [done ahead](../../design/booting-ahead.md) of the visitor.

**Still open.** A slow boot that a visitor does meet: after `--no-start`, in the first minutes after a crash, in a deploy on a fixed port, a restore or a renewal. Nobody knows that it will end, so the request is refused in time.
For a release that has never run no rule can do better: at 4.5 s it looks like one that never listens, whose 503 is due. One that has booted before could be waited for, at the price of a 504 if it then fails. That was not tried.

**Tests.** `TestARequestWaitsOutAPlannedHandOver` and `TestAHandOverIsReportedWhileItHoldsRequestsAndHasAQuorum`. `load/slow_boot_refuses.py` in `test/known` shows what is open, and is expected to fail.

**Seen again.** One of three storms that measured [what the fixes cost](../../runs/what-the-fixes-cost.md) refused 11 of the 749 requests that followed wakes. `5369cf9` refused none of 2,237. The likely cause is [a stall of the disk](../fixed/disk-stall-refuses.md), which is fixed.

**On [the fleet](../../runs/fleet-strict.md#what-fell-short),** 44 requests got 502 while stacks were being made, with no fault in force: "the app's other replicas do not answer". Most came within 20 s of 3,000 nodes' joining, on machines that booted ten stacks at once on four cores.
Whether those replicas were starved or did not yet know their new peer was not found. None came in a storm.
