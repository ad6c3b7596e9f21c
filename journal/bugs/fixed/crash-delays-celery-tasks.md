# After a crash, the tasks that Celery's workers held came back an hour later.

Status: fixed. Rank C.

**Found by** a tester, a model.

**Cause.** Celery queues a held task again only once its claim is older than `visibility_timeout`, since it cannot know that the worker is dead.

**Fix.** Before a version's workers start, with no old version left and no other client of Redis, the node backdates the claims that are older than that version. Celery itself then queues them as it starts, so the node need not know its messages or routes.

**Cost.** The node's Redis user gains `ZADD`. A worker outside, whose tunnel the crash has cut and which is not back yet, may run a task that is queued again. That took an hour before. A task that was running is still lost, as without the platform.

**Tests:** `TestTheTasksOfDeadCeleryWorkersAreGivenBack` in `internal/host`, and `TestACeleryCountdownComesBackAfterACrash`, with the tag `long`.
