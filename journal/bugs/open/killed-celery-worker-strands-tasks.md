# The tasks that a killed Celery worker held can wait for an hour.

Status: partly fixed. Rank C.

**Found by** a tester, a model, after [the fix for crashes](../fixed/crash-delays-celery-tasks.md). A deploy killed a worker whose task outlasted its time to stop, and the 30 tasks that it held stayed claimed.

**Cause.** That fix passed over a version that had an old one beside it, trusting the old workers to give their tasks back. It also looked for the workers' binding, which they remove as they begin to stop.

**Fixed.** Celery's workers now start once the old version has gone, as RQ's do, and the claims from before the deploy are backdated first.

**Cost.** While an old worker ends a long task, for up to 35 s, no other task begins.

**Fixed later.** A claim is no older than its worker's connection for `BRPOP`. So those from before the oldest such connection are backdated too, which covers a task that the old worker took while the new version booted.
The node also looks each second whether a worker has ended alone, and does the same then.

**What failed.** At first it did so at every death. The tester's task that kills the worker was sometimes given back too, and killed it five times in a row. Each kill can fall between Celery's taking of a task and its claim, and 4 of 30 were lost.
A second tester showed the same of a boot: a task with `acks_late` that passed the memory limit killed the whole app 33 times in a minute. So a version has its tasks given back once in 10 minutes at most, by either way (`TestATaskThatKillsTheAppIsNotGivenBackAtEachBoot`).

**Left.** A worker that dies beside an older one, or a second death within those 10 minutes. The claims of two look alike, and asking the survivor does not help, since it names no task that waits behind a rate limit: that one would run twice.
Such tasks come back after `visibility_timeout`, and the app stays awake for them.

**Tests** in `internal/host`: `TestADeployGivesBackWhatTheOldCeleryWorkersHeld`, and `TestAWorkerThatDiesAloneGivesBackWhatNoOtherCanHold`, whose last check is expected to fail.
