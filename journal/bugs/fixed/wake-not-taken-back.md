# An app that removes its `wake-at` can be woken all the same.

Status: fixed. Rank C11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** It happened after a wake in which the app did not use Redis.

**Cause.** `NextWake` in `host/agenda.go` keeps the earlier time whenever the cache sleeps, since the seal does not say whether a job or the file
asked for it.

**Fix.** The queues of an app with workers are now always read, so the cache's sleep is no reason to keep the earlier time.

**What came back.** With `4fe5d76e` a wake stood if the app was told to sleep just after it had woken, as it might not have had time to ask again. So [the find showed again](../../runs/mid-round-check.md#the-earlier-finds).
Only an app whose image lacks the file needs that time. The seal now says which wake the image's files ask for, so a file that has gone since was removed. Below level 5 the mark is left out, and the wake stands.

**Test.** `TestAnEarlierWakeStandsUntilTheAppCouldHaveTakenItBack`, `TestAWakeIsTakenBackAsSoonAsItsFileIsRemoved`. The find was `wake_not_taken_back`.
