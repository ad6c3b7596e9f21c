# Beside another worker that waits in `BRPOP` or `BLMOVE`, a Sidekiq job that began in the last 10 s can be frozen with no wake.

Status: fixed. Rank C8.

Found by a tester of the clients and connectors, a model. It is another input of [an earlier bug](../fixed/queues-misread.md).

**How it showed.** A job of 40 s was frozen in 2 apps of 2, which then slept until their next request.

**Cause.** The node counts the clients that wait at a list's right end as idle Sidekiq threads. Redis does not say for which list a client waits, so another worker's made up for the busy thread.

**Fix.** The count of busy threads in Sidekiq's own heartbeat also keeps the stack awake.

**What it could harm.** That count is up to a heartbeat old, so a stack may sleep 10 s later, or wake once for nothing after a sleep on order. A dead Sidekiq's record expires within a minute.

**What remained.** A job that is younger than the last heartbeat. Telling clients apart by their commands' sizes or idle times was considered: a wrong guess would keep a stack awake for ever.

**A second fix was undone.** It took the time of the last job from the idle time of the set `queues`, and waited for a heartbeat newer than that. It closed this gap, but
[caused worse bugs](../fixed/heartbeat-wait-harms-sleep.md). Without the wait, the doubt could only keep the stack awake or set a wake, and then an app that adds a short job every few seconds would never sleep.
A safe wait would have to come before every other check and outside a turn to save, and give way to a stop. That was too large a change to land without a test by others.

**The last fix.** The heartbeat has Sidekiq's pid, and the app's `/proc` says which process has each client's port. A client of another process no longer counts as an idle thread.
It still counts if its process is not known, or if Sidekiq has no client of its own, as behind a proxy.

**Tests.** `TestASidekiqJobThatItsHeartbeatReportsIsSeen` and `TestAnotherProcessDoesNotPassForAnIdleSidekiqThread`.
