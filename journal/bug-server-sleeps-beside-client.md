# Redis or PostgreSQL can stay asleep while the app runs, so expired values are served, closed sessions keep locks, replies hang, and jobs run twice or never.

Status: open. Rank B7.

Found at `5369cf9` by the testers of jobs and schedules and of a stack's life cycle, both models. It covers known bug 17.

**How it showed.** A client-side cache served an expired session 9 times of 9. A try-lock failed 2 s after its holder had closed. A 20 MB reply and a pipelined
`BLPOP` never ended. A delayed Sidekiq job went unrun in 17 apps of 40, and a BullMQ job ran twice.

**Cause,** from reading. A server wakes only for a byte from the app, or when `isOwing` in `host/link/inspect.go` guesses, from who spoke last, that it owes an
answer. A close does not wake it (`host/link/watch.go`). `host/agenda.go` reads the queues only if Redis runs, so the next sleep forgets the jobs.

**Test.** `jobs/expiry_event_missed.py`, `jobs/job_unseen_after_wake.py`, `jobs/delayed_job_unrun.py`, `jobs/pipelined_blpop_hangs.py`,
`lifecycle/lock_of_closed_session.py` and `lifecycle/half_sent_reply_hangs.py` in `test/known`, expected to fail.
