# A full cache evicts the lock of a BullMQ job, which then runs twice.

Status: fixed. Rank B.

Found at `193cba1` by a tester, a model. 1.3 GB of pages with a TTL passed through Redis during a job.

**Fix.** The Redis of an app with workers is [durable](../../design/durable-cache.md), and evicts nothing.

**Tests.** `TestADurableCacheKeepsEachValueThroughCrashesSleepsAndRewrites` and `TestACacheIsDurableWhileItsAppWantsThatAndNeverGoesBack`.
