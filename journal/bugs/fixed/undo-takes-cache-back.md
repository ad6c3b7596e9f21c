# After an undone rewind, a durable cache served older values than clients had seen.

Status: fixed. Rank B.

**Found by** a model that compared the promises with those of `62b2aab3`: `cache-order` had gained an exception. It was never released.

**How it showed.** A list had two items before a rewind, and a client saw it with three afterwards. After the undo it had two. The cache did match the rows, but not what an app caches from elsewhere.

**Cause.** The fix for [an undo's lost jobs](undo-lacks-durable-cache.md) loaded the point's cache at every rewind to such a point, also one that was chosen by its time.

**Fix.** Every rewind empties the cache again, and the promise is as it was. The way back still keeps its copy, so no job is lost for good. It is loaded only on the owner's order, `--load-cache`, which puts old values in as a client's own `RESTORE` would.

**Not chosen.** No rule brings jobs back and keeps the promise, since a queue is a value too. Leaving out the keys that the present cache has would miss those that were set and have expired or been deleted since.

**Cost.** An undo without the flag has no jobs. The rewind says so, and so does the undo before it asks.

**Test.** `TestHistory/rewind` in `test/e2e`.
