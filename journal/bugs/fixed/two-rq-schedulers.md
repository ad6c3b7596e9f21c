# After a sleep, a release ran two of RQ's schedulers, and delayed jobs ran twice.

Status: fixed. Rank B.

**Found by** a tester, a model: about 200 of 300 jobs ran twice after an `env set` beside a slow request.

**Cause.** The scheduler's lock runs out in a sleep, and RQ 1.13 never takes it again. The new workers waited only for that lock, so they began beside the old scheduler.

**Fix.** They wait until every old version that has workers is gone, whatever Redis says.

**Cost.** From the old workers' stop to the end of their last job, at most their 30 s, no other job begins.

**Test:** `TestRQsWorkersWaitForAnOldVersionThatHasNoLock` in `internal/host`.
