# On a node that is starved of processor time, an order to sleep can fail, and an idle app sleeps late.

Status: open. Rank C.

**Found by** the developers, who are models, in [fault runs](../../runs/planned-steps-again.md). It was listed with [the throttled crowd](../fixed/throttled-crowd-cannot-sleep.md).

**Cause.** The tracer and each of the app's threads need a processor, and a freeze is given up after 2 s so that no app is held half stopped. The app runs on unharmed.

An app that always writes fares worse: with 15 busy loops and other tests on three processors, about 9 freezes of 10 met it in a transfer, and after 12 it is stopped cleanly.
`TestProgramsThatAlwaysWriteAreFrozenWithinANodesTries` failed once so.

**Attempts.** The threads now wait for their processors side by side. A longer freeze would break the promised 2 s. Only [an eviction](starved-hand-over-refuses.md), which holds requests in any case, takes longer.

**Tests.** `TestAProgramThatIsStarvedOfProcessorTimeCanBeFrozen`, under the tag `long`, is expected to fail. `test/chaos` expects a miss of `sleeps` only by as long as its run was starved.
