# Before a rewind, the count of dropped jobs leaves out those of RQ and Celery.

Status: fixed. Rank C.

**Found by** a tester, a model, at `12867e1b`.

**How it showed.** With one delayed job of either queue, `rewind` and the dashboard say "Queued jobs of BullMQ and Sidekiq that this drops: 0", and the job never runs.

**Cause.** `CountJobs` is older than the node's reading of those two queues.

**Fix.** It counts RQ's waiting, scheduled, deferred and running jobs, and Celery's queues and `unacked`. An unknown list of RQ's, or a binding that is not understood, gives "could not be counted".
The answer names the libraries that it has counted, so a new client claims no more than an earlier node knows. Celery's bindings may have any prefix, which costs a second scan of the keys.
