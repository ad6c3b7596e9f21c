# Before a rewind, the count of dropped jobs leaves out those of RQ and Celery.

Status: open. Rank C.

**Found by** a tester, a model, at `12867e1b`.

**How it showed.** With one delayed job of either queue, `rewind` and the dashboard say "Queued jobs of BullMQ and Sidekiq that this drops: 0", and the job never runs.

**Cause.** `CountJobs` is older than the node's reading of those two queues.

**Meanwhile.** Look at the queue first. The point `before rewind` keeps a durable cache, and an undo with `--load-cache` brings its jobs back.
