# A one-off `Procfile` task that a sleep interrupts runs again and again.

Status: open. Rank B11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** After a renewal it ran 6 times for 2 boots within 30 s.

**Cause,** from reading. `keep_running` in `host/service/workers.sh` times a task by the wall clock, which counts the sleep. Once restarted, a task never counts
as finished.

**Test.** `jobs/one_off_task_repeats.py` in `test/known`, expected to fail.
