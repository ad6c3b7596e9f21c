# A stack can sleep with no wake while BullMQ or Sidekiq jobs are running or waiting.

Status: open. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model. It covers known bug 14.

**How it showed.** It happened with a backlog of short jobs (12,030 left), a stalled job, 6 million other keys, a job with a priority, another client in
`BLPOP`, and a job over a minute overdue.

**Cause,** from reading. `host/queues/queues.go` reads in several round trips, ignores `prioritized` and active jobs without a lock, takes every blocked client
for an idle Sidekiq thread, and drops old jobs as abandoned. A scan that is cut after 3 s counts as complete.

**Test.** `jobs/backlog_frozen.py`, `jobs/stalled_job_left.py`, `jobs/large_cache_hides_jobs.py`, `jobs/priority_job_unseen.py`, `jobs/sidekiq_job_hidden.py`
and `jobs/overdue_job_left.py` in `test/known`, expected to fail.
