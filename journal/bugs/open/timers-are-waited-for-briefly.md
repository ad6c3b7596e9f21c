# A request can get an expired value if a due timer needs over 200 ms of processor time or 2 s, or is in a large worker that starts later.

Status: open. Rank B.

**Found by** [a tester of the clocks](../../runs/breaking-clocks.md), a model. The manual had it as a limit.

**Cause.** From outside, a timer that will end looks like a thread that computes for ever. So the wait for it has bounds. Large workers are resumed after the wake, each while requests already come.

**Attempts.** The bounds [were raised](../../design/time-asleep.md#telling-rest) from 10 ms and 200 ms, and [queries now count](../fixed/request-overtakes-timer-query.md).
With no bound an app with one busy thread would never answer, as `TestAChildThatNeverRestsHoldsUpNeitherItsParentNorTheWake` shows. Waiting for the large workers was not attempted.

**Test.** `TestATimerThatComputesForLongIsWaitedFor`, which is expected to fail. None has the large workers.
