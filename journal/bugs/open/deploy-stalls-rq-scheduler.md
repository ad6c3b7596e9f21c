# A new release can hold up RQ's delayed jobs for about a quarter of an hour.

Status: open. Rank C.

**Found by** a tester, a model, at `12867e1b`.

**How it showed.** An app with `rq worker --with-scheduler` (RQ 1.13) had a job due in 30 to 45 s. After `settings`, `env set` or `rollback`, it did not run on time, in three runs of three.
The app stays awake, and `status` says that a job is overdue.

**Cause.** Two versions' workers overlap for a moment. The new one asked for the scheduler's lock half a second before the old one gave it up.
RQ asks again only in its maintenance, when its wait for a job ends and 10 minutes have passed. Two overlapping workers on any machine would do the same.

**Meanwhile.** With `worker: sleep 5; exec rq worker --with-scheduler` the job was 0.8 s late. An app with files in `/data` stops its old version first, and its job was on time too.

**A fix** would start an RQ app's new workers only once the lock is gone, or after a few seconds.
