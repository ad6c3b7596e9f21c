# Beside another worker that waited in `BRPOP` or `BLMOVE`, a Sidekiq job was frozen with no wake

Status: fixed. Rank C8.

Found by a tester of the clients and connectors, a model. It is another input of [an earlier bug](bug-queues-misread.md).

**How it showed.** A job of 40 s was frozen in 2 apps of 2, which then slept until their next request.

**Cause.** The node counts the clients that wait at a list's right end as idle Sidekiq threads. Redis does not say for which list a client waits, so another worker's made up for the busy thread.

**Fix.** The count of busy threads in Sidekiq's own heartbeat also keeps the stack awake. That first fix missed a job that was younger than the heartbeat. So now a heartbeat counts only if it is newer than the last job:
otherwise the node waits for the next one. A drain has no time for that, and sets a wake. Redis knows when the last job was added, as the idle time of the set `queues`. The node no longer reads that set, and finds the queues by a scan.

**Not chosen.** Telling clients apart by their commands' sizes or idle times is a guess. Staying awake until a heartbeat finds no newer job would never let an app sleep that adds a short job every few seconds.
Waiting for a heartbeat before every sleep would slow all of them, and wake every drained app.

**What it could harm.** A sleep within 12 s of a job can take a heartbeat longer for each look, and a large cache with Sidekiq in it is scanned twice. A dead Sidekiq holds its stack until its record expires, within a minute.
Tried with a real Sidekiq 6: an app that added a job every 2 s fell asleep, and so did one that read Sidekiq's statistics as often. A sleep on order took 1.9 s just after a job, and 0.1 s later on. None got a needless wake.

**Its limit.** The node waits once for each look. A job that an app's own timer adds after the awaited heartbeat is like one that begins between the look and the freeze: only the count of waiting clients can show it.

**Tests.** `TestASidekiqJobThatItsHeartbeatReportsIsSeen` and `TestASidekiqJobThatIsYoungerThanTheLastHeartbeatIsSeen`.
