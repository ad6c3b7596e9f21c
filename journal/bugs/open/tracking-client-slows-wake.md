# An app whose Redis client caches keys can take over 500 ms to wake, if Redis has some 500,000 keys and one of them has an expiry.

Status: open. Rank C.

**Found by** a tester, a model. It came with [the fix for expired values](../fixed/client-cache-outlives-expiry.md), which stays, since that bug gave wrong answers.

**How it shows.** With 600,000 keys, ten wakes of ten took 600 to 810 ms. Without `CLIENT TRACKING` they take 65.

**Cause.** The wake has Redis visit every key, though only those that expired matter. Redis has no call that lists them.

**Not tried yet.** Listing the keys by their expiry before the freeze would leave the wake only those that are due. That takes as long as the visit, and a sleep has only a second for it, so it has to be done while the app is idle.

**Test.** `TestAWakeVisitsNoKeysIfNoneHasExpired`, expected to fail.
