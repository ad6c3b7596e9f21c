# The tasks that a killed Celery worker held can wait for an hour.

Status: partly fixed. Rank C.

**Found by** a tester, a model, after [the fix for crashes](../fixed/crash-delays-celery-tasks.md). A deploy killed a worker whose task outlasted its time to stop, and the 30 tasks that it held stayed claimed.

**Cause.** That fix passed over a version that had an old one beside it, trusting the old workers to give their tasks back. It also looked for the workers' binding, which they remove as they begin to stop.

**Fixed.** Celery's workers now start once the old version has gone, as RQ's do, and the claims from before the deploy are backdated first.

**Cost.** While an old worker ends a long task, for up to 35 s, no other task begins.

**Left.** A task that the old worker took after the new version had begun to boot, since the new server could hold that one itself. And a worker that dies alone and is started again within its version, which the node does not see. Such tasks come back after `visibility_timeout`, and the app stays awake for them.

**Test:** `TestADeployGivesBackWhatTheOldCeleryWorkersHeld` in `internal/host`, whose last check is expected to fail. No test shows the lone worker.
