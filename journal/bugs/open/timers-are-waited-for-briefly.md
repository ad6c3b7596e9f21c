# A request can get an expired value if a due timer needs over 200 ms of processor time, or over 2 s.

Status: open. Rank B.

**Found by** [a tester of the clocks](../../runs/breaking-clocks.md), a model. The manual had it as a limit.

**Cause.** From outside, a timer that will end looks like a thread that computes for ever. So the wait for it has bounds.

**Attempts.** The bounds [were raised](../../design/time-asleep.md#telling-rest) from 10 ms and 200 ms, [queries now count](../fixed/request-overtakes-timer-query.md), and [so do large workers](../fixed/large-workers-answer-stale.md).

**Why no bound is right.** Take any bound, and two apps whose timers compute past it: one then stores a value, and the other never ends. Up to the bound they do the same.
Waiting on leaves the second without an answer for ever, as `TestAChildThatNeverRestsHoldsUpNeitherItsParentNorTheWake` shows, and not waiting gives the first a stale one.

**Plain Linux does the same.** After `SIGCONT` the same program gave the same stale value, in 3 runs of 3.

**Tests.** `TestATimerThatComputesForLongBarsNoRequestAndStillEnds`. `TestATimerThatComputesForLongIsWaitedFor` is expected to fail.
