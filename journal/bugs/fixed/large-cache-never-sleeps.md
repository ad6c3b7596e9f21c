# An app with a worker and five million keys never slept.

Status: fixed. Rank C.

**Found by** a tester, a model, that tried the latest fixes. No release had it.

**How it showed.** It was awake after 120 s, of which Redis had spent 88 s in `SCAN`.

**Cause.** The search for [Sidekiq's namespaces](jobs-without-wake.md) made three scans of one. They overran the read's 20 s, which counts as a job.

**Fix.** One pattern matches all three kinds of key, and the node sorts them.

**Cost.** The scan no longer filters by type, and also returns names such as `addresses`. A cache for which one scan takes over 20 s still stays awake.

**Test.** `TestAReadOfTheQueuesScansTheKeysOnce` in `internal/host`.
