# After a long sleep, one Sidekiq's heartbeat could hide the job of another

Status: fixed. Rank C8.

**Found by** a tester of the clients and connectors, a model: `clients4/second_sidekiq_hides_job.py`.

**How it showed.** An app with two Sidekiq processes and a short idle time slept for over a minute. A request added a job, which was frozen with no wake in 4 apps of 12, and in 8 of 8 at `5369cf9`.

**Cause.** Sidekiq's records expire in such a sleep. The node waited only for the first to come back, and then took the other process's waiting threads for that one's.

**Fix.** For 15 s after a start or a wake, the stack stays awake until there is a record for each name that Sidekiq lists, and for each worker of the `Procfile`. Names alone would not do, as Sidekiq strikes those that have no record.

**What it could harm.** An app with Sidekiq and another kind of worker stays awake for those 15 s, and a sleep on order within them gets a wake.

**Test.** `TestAfterAWakeEachSidekiqHasTimeToReport`.
