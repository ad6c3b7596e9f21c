# Links, tokens and cached values that expire during a sleep are still served after it.

Status: fixed. Rank B.

Found at `193cba1` by a tester, a model.

**Cause.** The monotonic clock and all timers skipped the sleep.

**Fix.** [They count it, and due timers run before the first request.](../../design/time-asleep.md) A JVM counts an hour at most. The proxy renews a `Date` from before the sleep.

**Test.** `TestWaitsAndTimersEndWhenTheyAreDue` and `TestAMonthAsleepCountsAndIsNotReplayed`.
