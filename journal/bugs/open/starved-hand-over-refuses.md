# On a machine that is short of processor time, a drain, a restart or `prepare-reboot` can refuse or break off requests, and boot a stack that it should have handed over.

Status: partly fixed. Rank C9.

**Found by** a tester, a model, in [the check of `0cdd2975`](../../runs/mid-round-check.md), at a load of 150 to 240 on 32 cores.

| How it showed | Cause |
|---|---|
| 675 of 228,223 calls beside planned steps were refused, in 13 bursts | By reading, in part that the entry [asks about a hand-over](refusals-without-fault.md) after 2 s, and a starved one refuses after 2.25 s. Asking sooner showed no gain. Eight of the bursts also met a deploy, which holds requests while the app boots |
| During `prepare-reboot` and the stop after it, two stacks lost their caches, and the verb failed | The node logged that its disk was far slower than the others', and gave the stacks up. All disks were in memory, and its last cap had ended over 2 minutes before. By reading, `pace.syncs` takes the wait for a processor out of a finished sync's time, but not out of one that is under way. That was not confirmed. A later run, on a plain tmpfs with no fault at all, lost a cache with the same message |
| Nine requests got a 502 as their stack's former home ended its stop | They had been held for 3 s. It fits [an entry that stalls](../fixed/stopping-home-drops-request.md) between choosing the home and writing, but was not traced |
| Two apps lost their memory, and kept their caches, while one node was drained and another restarted | The new replica claimed each stack while the app's image, which is copied last, was on its way. The first row of the last table gives the same picture |

The manual counts such a node as having a fault. But it was only slow, and nothing was gained: the boots were as slow as the copies.

## Fixed: a hand-over that blamed its disk

A rolling upgrade's test failed in about one run of three. In its log a replica without images had claimed the stack 2.1 s after the request came, which is the patience for a save or a copy.
That is an inference, as giving a copy up logged nothing. It now does. The rule was far laxer than the one for a stack that serves, though it too costs a boot.

| What sufficed | Now |
|---|---|
| One sync of 0.5 s. It counts until the next one, and after a seal there is none | The home syncs anew while it seems slow, and must lose four comparisons in a row |
| A quick figure from another replica, which is only a guess if its disk has had no work | That replica syncs before it answers. An earlier release does not |
| Any lack of processors. Only a stack that serves asked about that | The lateness of the node's timers counts here too. And 8 s times the kernel's pressure is taken off the disk's delay, also for a crowd that waits for pages |

Between its seal and its copy a home also denied that it was handing over, so the entry could refuse the request that it held.
With all that fixed, one of nine rolling restarts still refused a request, with no boot. By its log the hand-over had ended after 1.2 s, before the entry asked, and the wake took the rest.
So the new home now reports the hand-over until the images that it was handed are awake. Unlike an earlier question, that sends nothing more, and leaves other slow wakes to be refused in time.

The 8 s is a guess. Half of it passes syncs of 1.4 s, and not a disk of 10 IOPS.
Pressure does not excuse a log that lags, or a read that hangs: a busy machine must still leave a broken disk in 10 s.

## Fixed: a planned step no longer judges its disk

Even so tightened, the rule emptied caches on a tmpfs with no fault: the second row above. A planned step must keep the cache, and promises no time. So a drain, a stop and `prepare-reboot` no longer apply it, and the event that called a copy off is gone.
In the simulation, a request beside a save of 8 s on a disk that crawls now gets the images within 9 s, where it got an empty cache within 3 s. The entry holds it as for any hand-over.

Deleting the rule whole was tried. It also guards the end of an idle sleep, whose clean-up has no limit: `TestARequestWaitsForTheEndOfASleepUnlessThatDiskAloneCrawls` failed, as a hung disk then held its stack for as long as it hung. That is a fault, so the rule stays there.
A home whose log lags for 4 s behind both others, or that is silent, still loses its stacks in a planned step as at any time.

## Fixed: what a CPU quota showed

Three real nodes each had a quota. Two apps got four requests a second each, through the nodes that were not being stopped.

| Seen | Cause | Now |
|---|---|---|
| A stack booted while its image was on its way | The home gives a read of the stack's state 1.5 s. Hundreds of held asks each made one, so it called its disk stuck | They share one read, and waits for a processor do not count, up to 6 s |
| A stop ran out of its 80 s | A freeze failed after 2 s. The stack served all that it had held, and took 20 s to the next try | An eviction's freeze counts its time in the same way, up to 8 s, and a failure is logged |
| 503s in mid-save, and just after the wake | The home answered only some questions within their second, and the new one was slow at first | The entry remembers a yes for 10 s. So a fault in that time can give a 504 in place of a 503 |

| Quota, of one core | Before | After |
|---|---|---|
| 10% on all, three restarts | 13 refused of 644 | 0 of 706 |
| 5% on the home, three restarts | 66 of 1,300 | 0 of 1,380, with the third fix alone. One stop then failed in the second way, with 30 502s |
| 4% on the home, one stop | 8 stacks of 12 booted | 1 of 8. Half of the requests fail either way |

Counting the owner's rounds of confirmation in the same way showed no gain: 4 of 8 booted, taken over in their save. It was left out.

**Left.** At 4% a stop takes nearly all of its 80 s. Each held request waits at the home up to three times, once for each replica that the entry asks. A starved entry has only 0.25 s for its question. The likely cause of the third row [is fixed](../fixed/stopping-home-drops-request.md), but that run was not repeated. A home that is silent for 3 s in its copy still costs a boot; it [was one second](late-holder-boots.md). A serving home whose log lags only for want of processors is still excused by its timers alone. [Shorter runs](../../runs/planned-steps-again.md) at a load of up to 460 still refused requests, and one lost caches.

**Test.** `internal/lab/sim/starved_test.go` has the fixed part. So have `TestAHomeThatStallsInAHandOverCostsNoBoot`, `TestARequestWaitsIfAHandOverWasLatelyReported` and `TestAnOwnTimeoutLeavesOutAStallOfTheProcess`. `TestAHomeThatStallsInAHandOverStillCostsABoot` is an expected failure, with a silence of 4 s.
No test shows the refusals or the 502s at will. For those, run `scripts/check-promises DIR planned` on a busy machine.
