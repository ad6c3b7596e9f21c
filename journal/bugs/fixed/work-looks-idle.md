# A worker that uses short connections, asynchronous commits or short-lived children is frozen as idle.

Status: fixed. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** It slept after 40 of 300 rows, and after 60 of 400 jobs.

**Cause.** `observe` in `host/busy.go` adds up the counters of processes that are alive at each sample, so it misses those that have ended, and
the WAL writer.

**Fix.** The app's and the cache's CPU time comes from their cgroups. Of PostgreSQL every process counts but the checkpointer, the background writer and autovacuum; its first process inherits the counts of sessions
that have ended. Under a low `--cpus` a part could never reach 10% of a CPU, so there a quarter of the quota is enough.

**Left.** With `--no-cgroups`, children that nobody waits for are still missed.

**Cost.** A vacuum that writes WAL all the time keeps its stack awake until it ends.

**Test.** `TestWorkOfProcessesThatHaveEndedPutsSleepOff` and `TestWorkUnderALowQuotaPutsSleepOff`. The finds were `commits_look_idle` and `forked_work_looks_idle`.
