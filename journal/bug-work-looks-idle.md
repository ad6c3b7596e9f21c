# A worker that uses short connections, asynchronous commits or short-lived children is frozen as idle.

Status: open. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** It slept after 40 of 300 rows, and after 60 of 400 jobs.

**Cause,** from reading. `observe` in `host/busy.go` adds up the counters of processes that are alive at each sample, so it misses those that have ended, and
the WAL writer.

**Test.** `jobs/commits_look_idle.py` and `jobs/forked_work_looks_idle.py` in `test/known`, expected to fail.
