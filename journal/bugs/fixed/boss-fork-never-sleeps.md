# A fork with pg-boss never slept once its workers were on, unless its schedules were too.

Status: fixed. Rank C.

**Found by** a tester, a model.

**Cause.** With schedules off the node read no queue in the database, so it could not tell what the workers wait for.

**Fix.** It reads the queue whenever workers are on, as it does BullMQ's. Their jobs then also wake the fork.

**Test.** `TestAForkWhoseWorkersAloneAreOnSleepsBetweenItsJobs`.
