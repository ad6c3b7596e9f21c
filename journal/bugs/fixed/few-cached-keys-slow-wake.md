# An app whose Redis client cached even a few keys took over 500 ms to wake, if Redis had 600,000 and one of them had an expiry.

Status: fixed. Rank C.

**Found by** a tester, a model. It came with [the fix for expired values](client-cache-outlives-expiry.md).

**Cause.** The wake had Redis visit every key, though only those that a client holds can go stale.

**Fix.** If Redis has over 10,000 keys and its clients hold at most 2,000, the wake lowers `tracking-table-max-keys` for a moment. Redis then takes each key back by the usual notice.
A key that the node tracks fills the one place that the lowest limit leaves. If the clients hold none, the wake does nothing.

With node-redis 5, 600,000 keys and 100 that expired in the sleep, six wakes took 64 to 106 ms on a busy machine, against 896 to 3,688. None showed an expired value.

**Cost.** Such a client reads its keys from Redis again after each wake.

**Not built.** Listing the keys by expiry while the app idles. Any later write outdates the list, each sleep would read all of Redis, and a wake would still visit all that had expired.

**Undone,** but for clients that hold no key: [it gave wrong answers](forgetting-is-overtaken.md). The bug is [open again](../open/tracking-client-slows-wake.md).

**Test.** `TestAClientKeepsTheLiveKeysOfASmallCacheOverASleep`.
