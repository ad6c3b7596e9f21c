# An app whose Redis client caches even a few keys can take over 500 ms to wake, if Redis has some 500,000 keys and one of them has an expiry.

Status: open. Rank C.

**Found by** a tester, a model. It came with [the fix for expired values](../fixed/client-cache-outlives-expiry.md), which stays, since that bug gave wrong answers.

**How it shows.** With 600,000 keys, ten wakes of ten took 600 to 810 ms. Without `CLIENT TRACKING` they take 65.

**Cause.** The wake has Redis visit every key, though only those that expired matter. Redis has no call that lists them, or those that a client holds.

**Tried.** Having the clients forget all their keys before the freeze [gave wrong answers](../fixed/flood-of-notices-serves-expired.md).

Then, if Redis had over 10,000 keys and its clients held at most 2,000, the wake lowered `tracking-table-max-keys` for a moment, so that Redis took each key back by the usual notice. A key that the node tracked filled the one place that the lowest limit leaves.
With node-redis 5, 600,000 keys and 100 that expired in the sleep, six wakes took 64 to 106 ms on a busy machine, against 896 to 3,688, and none showed an expired value.
But [slower listeners got wrong answers](../fixed/forgetting-is-overtaken.md), so it was undone. It would have to wait until the app has read each notice, and in broadcast mode Redis does not know what to take back. One part stays: if the clients hold no key, the wake does nothing.

**Not built.** Listing the keys by expiry while the app idles. Any later write outdates the list, each sleep would read all of Redis, and a wake would still visit all that had expired.

**Tests.** `TestAWakeVisitsNoKeysForAClientThatHearsOfAllIfNoneHasExpired`, expected to fail, and `TestAClientKeepsTheLiveKeysOfASmallCacheOverASleep`.
