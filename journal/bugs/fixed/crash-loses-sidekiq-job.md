# A crash loses the job that Sidekiq is running.

Status: closed. Rank A.

**Found by** the model that designed [the durable cache](../../design/durable-cache.md).

**Cause.** Sidekiq takes a job with `BRPOP`, so Redis no longer has it.

**Plain Sidekiq does the same.** Sidekiq 6.4.1 ran without Tidewell against a Redis with `appendfsync always`. It was killed 6 s into a job and started again, three times. None of the three jobs ran again, and the queue, the retry set and the dead set were empty.

**What differs.** A plain server that stalls goes on afterwards. Here a home that is silent for 1.5 s may be taken over, which is a crash to its processes: nobody can tell the two apart in time.

**Not chosen.** The node could queue the jobs that Sidekiq's last heartbeat lists. That list is seconds old, so jobs that had ended would run twice and the newest would still be lost. An app that needs more can use a fetcher that keeps the job in Redis.
