# After a crash, the jobs of an app with RQ's scheduler wait for up to a minute.

Status: open. Rank C.

**Found by** the fix of [a longer stall](../fixed/deploy-stalls-rq-scheduler.md).

**How it showed.** A job that was due 20 s after its awake home was killed began 41 s late.

**Cause.** The dead scheduler's lock lasts for 61 s, and [the workers wait for it](../../design/wake-for-work.md#after-a-release-or-a-crash). So do jobs that are not delayed, and the app's other worker lines.
A sleeper that wakes from its images has no such wait.

By the code, RQ's own ten minutes remain in three cases: a worker and its scheduler are killed and started again within one version, a sleep ends the wait, or RQ is no direct dependency. A `restart` should cure the first two.

**A fix** would delete the lock, given proof that its holder is dead. The lock has only a pid, and a scheduler may run through a tunnel.
