# Jobs are misread from the queues, and are frozen or never woken for.

Status: fixed. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model. It covers known bug 14.

**How it showed.** It happened with a backlog of short jobs (12,030 left), a stalled job, 6 million other keys, a job with a priority, another client in
`BLPOP`, and a job over a minute overdue.

**Cause.** `host/queues/queues.go` reads in several round trips, ignores `prioritized` and active jobs without a lock, takes every blocked client
for an idle Sidekiq thread, and drops old jobs as abandoned. A scan that is cut after 3 s counts as complete.

**Fix.** A job counts as abandoned only after the workers have run for a minute beside it, and its BullMQ queue has stood still for that long. An active job without a lock counts for two minutes, in which BullMQ puts it back.
Jobs with a priority are read, only clients that wait at a list's right end count as idle Sidekiq threads, and the reads follow the order in which jobs move. That covers `backlog_frozen`, `stalled_job_left`, `priority_job_unseen` and `sidekiq_job_hidden`.

At first only `BRPOP` counted. A tester, a model, showed that a Sidekiq with a reliable fetcher, which waits in `BRPOPLPUSH` or `BLMOVE`, then never slept.

**Fix, for the rest.** A read that fails, for any reason, counts as a job: the stack stays awake, or wakes 10 s after a sleep on order. The scan gets 20 s, or 2 s while a drain holds requests.
An app with workers boots again after a crash, without waiting for a request or for a job to fall due.

`delayed_job_unrun` still left one job of about 150 unrun. By reading, Sidekiq's poller takes a due job from `schedule` and pushes it in a second step, and the node's two reads before a sleep came within
milliseconds of each other. An app with workers now gets another read a second later. That cause was not caught in the act, and the find is too rare for a few clean runs to prove it gone. A sleep on order reads once.

**Cost.** An app with workers falls asleep a second later. An app with a queue that no worker serves stays awake for a minute after each wake. An app with workers and a Redis password never slept by itself, [until that was fixed](../fixed/password-keeps-awake.md).

**Test.** `TestJobsInDoubtKeepAStackAwakeForAWhile`, `TestAnotherWorkerThatWaitsHidesNoSidekiqJob`, `TestQueuesThatWereNotReadCountAsWork`, `TestAJobThatIsBetweenTwoKeysIsSeen` and `TestAnAppWithWorkersBootsAgainAfterACrash`.
The last two finds were `large_cache_hides_jobs` and `overdue_job_left`.
