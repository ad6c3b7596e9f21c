# An app that removes its `wake-at` can be woken all the same.

Status: fixed. Rank C11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** It happened after a wake in which the app did not use Redis.

**Cause.** `NextWake` in `host/agenda.go` keeps the earlier time whenever the cache sleeps, since the seal does not say whether a job or the file
asked for it.

**Fix.** The queues of an app with workers are now always read, so the cache's sleep is no reason to keep the earlier time.

**What came back.** Since `4fe5d76e` a wake stands if the app is told to sleep just after it has woken, as it may not have had time to ask again. So [the find shows again](../../runs/mid-round-check.md#the-earlier-finds), and the app is woken once for nothing.

**Test.** `TestAnEarlierWakeStandsUntilTheAppCouldHaveTakenItBack`. The find was `wake_not_taken_back`.
