# A one-off `Procfile` task that a sleep interrupts runs again and again.

Status: fixed. Rank B11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** After a renewal it ran 6 times for 2 boots within 30 s.

**Cause.** `keep_running` in `host/service/workers.sh` timed a task by the wall clock, which counts the sleep. Once restarted, a task never counts as finished.

**Fix.** The first ten seconds are counted by ten `sleep 1` in the background. A sleep of the stack can end at most one of them early, which is not so of a single `sleep 10`.

**Cost.** Two more small processes for each worker, for the first ten seconds after a boot.

**Test.** `TestASleepDoesNotCountAsATasksRunningTime` in `internal/host`. The script is `jobs/one_off_task_repeats.py`.
