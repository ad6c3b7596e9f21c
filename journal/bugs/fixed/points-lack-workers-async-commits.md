# Points lacked a worker's last commits with `synchronous_commit=off`.

Status: fixed. Rank B.

**Found by** a tester, a model, at `70255fe7`: `async_points.py`. `before rewind`, `before restore` and a mark after `sleep` lacked 1 to 18 confirmed rows.

**Causes.** A restore's renewed point asked for no flush. A freeze asked for one only after a request, and while the app still ran.

**Fix.** The renewed point flushes. A freeze stops the app and the cache, flushes, and then stops the database. It does so after recent traffic, for a rewind, and for every app with workers.

**Cost.** One session at each try to freeze an app with workers, or 0.6 s if the database refuses it.

**Left over.** [An app's own timer](point-lacks-timers-async-commits.md), which was fixed later.

**Test.** `TestPointsHoldAWorkersAsynchronousCommits`, with the tag `long`.
