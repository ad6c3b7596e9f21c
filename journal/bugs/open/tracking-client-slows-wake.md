# An app whose Redis client caches keys can take over 500 ms to wake, if Redis has some 500,000 keys and one of them has an expiry.

Status: open. Rank C.

**Found by** a tester, a model. It came with [the fix for expired values](../fixed/client-cache-outlives-expiry.md), which stays, since that bug gave wrong answers.

**How it shows.** With 600,000 keys, ten wakes of ten took 600 to 810 ms. Without `CLIENT TRACKING` they take 65.

**Cause.** The wake has Redis visit every key, though only those that expired matter. Redis has no call that lists them, or those that a client holds.

**Tried.** Having the clients forget all their keys before the freeze [gave wrong answers](../fixed/flood-of-notices-serves-expired.md). [So did forgetting up to 2,000 at the wake](../fixed/forgetting-is-overtaken.md). It would have to wait until the app has read each notice. In broadcast mode Redis does not know what to take back.

**Test.** `TestAWakeVisitsNoKeysForAClientThatHearsOfAllIfNoneHasExpired`, expected to fail.
