# An app that has a worker, and a password on its Redis, never sleeps by itself.

Status: open. Rank C8.

Found by a tester of the engine's fixes, a model. It came with [a fix](bug-queues-misread.md), and is not in `5369cf9`.

**How it showed.** With `--idle 3s` it was awake after 40 s.

**Cause,** from reading. `host/agenda.go` takes queues that it cannot read for a running job, without a bound, since a sleep could strand a job.

**Test.** `jobs/password_keeps_awake.py` in `test/known`, expected to fail.
