# A new release or a crash can hold up RQ's delayed jobs for over ten minutes.

Status: fixed. Rank C.

**Found by** a tester, a model, at `12867e1b`.

**How it showed.** An app with `rq worker --with-scheduler` (RQ 1.13) had a job due in 30 to 45 s. After `settings`, `env set` or `rollback`, it did not run on time, in three runs of three.
One was watched for 11 minutes, and had not run. The app stays awake, and `status` says that a job is overdue.
A kill of an awake app's home showed the same, and so did `rewind --load-cache`.

**Cause.** Two versions' workers overlap for a moment. The new one asked for the scheduler's lock half a second before the old one gave it up.
After a crash the dead worker's lock lasts for up to 61 s.
RQ asks again only in its maintenance, when its wait for a job ends and 10 minutes have passed. By its code, it would do the same on any machine.

**Fix.** The overlap and the prompt boot are the platform's, so [its workers now wait for the lock](../../design/wake-for-work.md#after-a-release-or-a-crash). A crash [still costs a minute](../fixed/crash-delays-rq-jobs.md).
