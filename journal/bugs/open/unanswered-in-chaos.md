# Under mixed faults, requests have gone unanswered for 45 s.

Status: partly fixed. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 35.

**How it showed.** One run left 19 such requests, and its cold starts took 13 to 15 s. It showed again, with two requests, when the machine's load stood at about 200 and nodes took 30 s to start.

**Cause.** Not known for the requests. For the slow starts, stacks of the kernel showed one: a node removed the cgroups of dead nodes before it served, and each of some hundred removals queues for one lock of the machine.
That took 1 s at a load of 50.

**Partly mended.** The removal now runs beside the start. `TestTheTreesOfDeadNodesAreRemoved` shows that it still happens; no test shows the wait.

**The one known way** was [a slow or stuck disk](../fixed/stuck-disk-hangs.md), and such a wait now ends with 502 after 35 to 60 s. No run at that load has been made since, and it was not noted whether the first requests had reached their app, so this stays open.

The life cycle is not the likely cause: in `TestPlannedStepsUnderFaults` every call must end by its deadline. That has no proxy and no real sandbox.

**Seen again** [on `0cdd2975`](../../runs/mid-round-check.md), at a load of about 200: 28 requests of 222,235, all to the busiest stack within ten seconds. All 28 are in the app's log, so the proxy had dropped none.
One replica's disk had just been rolled back, and the home was being drained. Other requests of those seconds were answered after 25 s, or got 502 when the stack lost its quorum. That is [the wait behind slow commits](../fixed/stuck-disk-hangs.md), which had no limit.
The checker used to excuse any silence of a node that had been paused. `ends` no longer does, and found no request that a resumed node left unanswered.

**Under a CPU quota** the script below shows it. With 15% of a core for each node, 106 of 5,538 requests took over 45 s, and all had ended by 70 s: 58 with 200, 30 with 504, 15 with 502 and 3 with a broken connection.
Of the eleven that were looked at, all began within half a minute of an orderly stop's order, and [a hand-over holds requests](starved-hand-over-refuses.md) for up to two minutes. With 30% the slowest of 3,289 took 24 s. Nothing was changed for it.

**Test.** `cluster/request_unanswered.py` in `test/known` kills, pauses and restarts two nodes at a time, under apps that keep falling asleep. Without a quota it has not shown the bug: at a load of about 90 the slowest of 2,850 requests ended after 6.9 s.
With its patience cut to 3 s it did report some. In `test/chaos` such a request breaks `outcomes`, and fails the test.
