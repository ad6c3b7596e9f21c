# One dead letter kept a pg-boss app awake, or with `--sleep-anyway` hid its delayed jobs.

Status: fixed. Rank B.

**Found by** a model that read pg-boss's source against ours.

**Cause.** The node read only the earliest waiting job, and took it that a worker would come. A dead letter waits for a person, for two weeks. RQ's scheduled jobs were read the same way.

**Fix.** For both, the next job that is not overdue is read as well. A job of pg-boss that has never run, and has waited for a minute in a queue that another queue or a job names for its dead letters, keeps nothing awake.

**Cost.** A worker that polls such a queue less than once a minute may find the letter only at the next wake.

**Tests:** `TestAJobThatNoWorkerTakesHidesNoLaterOne` and `TestOnlyRQsListsAndSortedSetsCanHideWork` in `internal/host`.
