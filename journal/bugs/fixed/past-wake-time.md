# A move or sleep while a job is due can leave the stack asleep for good with its jobs unrun.

Status: fixed. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** A move failed as if a request had come, and the second try froze three jobs. In another run `status` showed a next wake in the past.

**Cause.** `NextWake` in `host/agenda.go` seals times that have passed. Such an alarm rings at once, and never rings again for the same time.

**Fix.** A time that has passed is sealed as 10 s from now. So is the time that the stack woke for, if the app has yet to run.

**Cost.** None.

**Test.** `TestJobsInDoubtKeepAStackAwakeForAWhile` and `TestAnEarlierWakeStandsUntilTheAppCouldHaveTakenItBack`. The finds were `move_strands_backlog` and `wake_rings_only_once`.
