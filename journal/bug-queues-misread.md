# A delayed job is not woken for if Redis has millions of keys, or if the app has crashed.

Status: partly fixed. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model. It covers known bug 14.

**How it showed.** It happened with a backlog of short jobs (12,030 left), a stalled job, 6 million other keys, a job with a priority, another client in
`BLPOP`, and a job over a minute overdue.

**Cause.** `host/queues/queues.go` reads in several round trips, ignores `prioritized` and active jobs without a lock, takes every blocked client
for an idle Sidekiq thread, and drops old jobs as abandoned. A scan that is cut after 3 s counts as complete.

**Fix, for most.** A job counts as abandoned only after the workers have run for a minute beside it, and its BullMQ queue has stood still for that long. An active job without a lock counts for two minutes, in which BullMQ puts it back.
Jobs with a priority are read, only clients in `BRPOP` count as idle Sidekiq threads, and the reads follow the order in which jobs move. That covers `backlog_frozen`, `stalled_job_left`, `priority_job_unseen` and `sidekiq_job_hidden`.

**Still open.** The scan of a very large cache is cut after 3 s. Staying awake on every failed read would keep an app with a Redis password awake for ever, and a longer scan would hold requests in a drain.
And a job that falls due does not boot an app that has crashed.

**Cost.** An app with a queue that no worker serves stays awake for a minute after each wake.

**Test.** `TestJobsInDoubtKeepAStackAwakeForAWhile` and `TestAnotherWorkerThatWaitsHidesNoSidekiqJob`. `jobs/large_cache_hides_jobs.py` and `jobs/overdue_job_left.py` in `test/known` are expected to fail.
