# Redis or PostgreSQL can stay asleep while the app runs, so expired values are served, closed sessions keep locks, replies hang, and jobs run twice or never.

Status: fixed. Rank B7.

Found at `5369cf9` by the testers of jobs and schedules and of a stack's life cycle, both models. It covers known bug 17.

**How it showed.** A client-side cache served an expired session 9 times of 9. A try-lock failed 2 s after its holder had closed. A 20 MB reply and a pipelined
`BLPOP` never ended. A delayed Sidekiq job went unrun in 17 apps of 40, and a BullMQ job ran twice.

**Cause.** A server wakes only for a byte from the app, or when `isOwing` in `host/link/inspect.go` guesses, from who spoke last, that it owes an
answer. A close does not wake it (`host/link/watch.go`). `host/agenda.go` reads the queues only if Redis runs, so the next sleep forgets the jobs.

**Fix.** The guess is gone, and so is the table's own answer to a farewell. A part that resumes wakes every part that it has a connection to, and the app also wakes a server that has yet to end a closed session.
Before a sleep the cache is woken if workers run, so that their queues are always read. Seals still mark every connection as owing, which has the last release wake its servers too.

Asking Redis for its blocked and tracking clients would have kept more servers asleep, but PostgreSQL has no such list, and each protocol would need its own rule.

**Left.** The first request after a wake races with Redis's expiry of keys, by up to its tick of 250 ms, as it would beside a Redis that had been busy.

**Cost.** An app with a pool now wakes its database and cache for any request, with their memory and reads. Apps without open connections leave them asleep.

**Test.** `TestConnectedPartsWakeTogether`, `TestAServerThatHasYetToEndASessionWakesWithTheApp`, `TestServersWakeWithTheAppThatIsConnectedToThem` and `TestTheQueuesAreReadThoughNoWorkerHasWokenTheCache`. They replace tests that held the old rule.
The finds were `expiry_event_missed`, `job_unseen_after_wake`, `delayed_job_unrun`, `pipelined_blpop_hangs` (known bug 17), `lock_of_closed_session` and `half_sent_reply_hangs`.
