# A `wake-at` at the end of the year 9999 makes `status` fail while the app sleeps.

Status: open. Rank C11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** The client said "read the node's answer: EOF".

**Cause,** from reading. The time is rounded up into the year 10000, which JSON encoding refuses, and `writeJSON` drops that error.

**Test.** `jobs/far_wake_breaks_status.py` in `test/known`, expected to fail.
