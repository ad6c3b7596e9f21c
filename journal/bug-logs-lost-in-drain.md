# What an app logged on a node is gone from `logs` once that node is drained.

Status: open. Rank C11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** There was no notice of the gap.

**Cause,** from reading. A log does not move with its replica, and `storedLines` in `front/api/logs.go` asks only the present replicas.

**Test.** `jobs/logs_lost_in_drain.py` in `test/known`, expected to fail.
