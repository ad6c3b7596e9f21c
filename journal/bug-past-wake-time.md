# A move or sleep while a job is due can leave the stack asleep for good with its jobs unrun.

Status: open. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** A move failed as if a request had come, and the second try froze three jobs. In another run `status` showed a next wake in the past.

**Cause,** from reading. `NextWake` in `host/agenda.go` seals times that have passed. Such an alarm rings at once, and never rings again for the same time.

**Test.** `jobs/move_strands_backlog.py` and `jobs/wake_rings_only_once.py` in `test/known`, expected to fail.
