# A new release or a crash can hold up RQ's delayed jobs for over ten minutes.

Status: open. Rank C.

**Found by** a tester, a model, at `12867e1b`.

**How it showed.** An app with `rq worker --with-scheduler` (RQ 1.13) had a job due in 30 to 45 s. After `settings`, `env set` or `rollback`, it did not run on time, in three runs of three.
One was watched for 11 minutes, and had not run. The app stays awake, and `status` says that a job is overdue.
A kill of an awake app's home showed the same, and so did `rewind --load-cache`.

**Cause.** Two versions' workers overlap for a moment. The new one asked for the scheduler's lock half a second before the old one gave it up.
After a crash the dead worker's lock lasts for up to 61 s.
RQ asks again only in its maintenance, when its wait for a job ends and 10 minutes have passed. By its code, it would do the same on any machine.

**Meanwhile.** With `worker: sleep 5; exec rq worker --with-scheduler` the job was 0.8 s late. An app with files in `/data` stops its old version first, and its job was on time too.
Neither helps after a crash. A `restart` finds the lock free once a minute has passed, though that was not tried.

**A fix** would start an RQ app's new workers only once the old ones have given the lock up, and delete the lock at a boot when no worker runs.
