# A `wake-at` at the end of the year 9999 makes `status` fail while the app sleeps.

Status: fixed. Rank C11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** The client said "read the node's answer: EOF".

**Cause.** The time is rounded up into the year 10000, which JSON encoding refuses, and `writeJSON` drops that error.

**Fix.** A date is bounded as a number was, in the year 5138. `status` bounds what an earlier release has sealed.

**Cost.** None.

**Test.** `TestWishesThatAreHalfWrittenOrFarOff`. The find was `far_wake_breaks_status`.
