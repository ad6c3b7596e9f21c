# After a crash, the jobs of an app with RQ's scheduler waited for up to a minute.

Status: fixed. Rank C.

**Found by** the fix of [a longer stall](../fixed/deploy-stalls-rq-scheduler.md).

**How it showed.** A job that was due 20 s after its awake home was killed began 41 s late.

**Cause.** The dead scheduler's lock lasts for 61 s, and [the workers waited for it](../../design/wake-for-work.md#after-a-release-or-a-crash).

**Fix.** The lock has only a pid, so the proof of its holder's death comes from elsewhere. The old versions are gone, Redis has no client but the new version's and the node, and nothing has renewed the lock for 3 s. Then the node deletes it. Beside a command or a tunnel it waits as before.

**Cost.** The node's Redis user gains `DEL`. RQ's own ten minutes remain where the platform starts no version: if a worker and its scheduler are killed within one, or RQ is no direct dependency.

**Tests:** `TestWorkersWaitForTheLockOfRQsScheduler` in `internal/host`, and `TestRQsSchedulerOutlivesAReleaseAndACrash`, with the tag `long`.
