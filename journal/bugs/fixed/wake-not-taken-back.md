# An app that removes its `wake-at` can be woken all the same.

Status: fixed. Rank C11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** It happened after a wake in which the app did not use Redis.

**Cause.** `NextWake` in `host/agenda.go` keeps the earlier time whenever the cache sleeps, since the seal does not say whether a job or the file
asked for it.

**Fix.** The queues of an app with workers are now always read, so the cache's sleep is no reason to keep the earlier time.

**Cost.** None.

**Test.** `TestAnEarlierWakeStandsUntilTheAppCouldHaveTakenItBack`. The find was `wake_not_taken_back`.
