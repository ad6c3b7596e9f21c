# After a wake, a Redis client that had cached 30,000 keys or more served expired ones.

Status: fixed. Rank B.

**Found by** a tester, a model, 13 minutes after [a fix for slow wakes](../open/tracking-client-slows-wake.md) had brought it. No release has it.

**How it showed.** With node-redis 5 holding 30,000, 150,000 and 600,000 keys, the first request found 33, 43 and 15 of 100 expired sessions valid, and took 0.2 to 2.3 s.

**Cause.** That fix had the clients forget all their keys just before the freeze. We had assumed that they would read the notices as fast as those came. They were still in the socket and in Redis's buffer, and the first request overtook them.

**Fix.** Clients forget their keys only if they hold at most 2,000, and only at the wake, which then waits for the app to rest. The others get the scan, with notices only for what has expired. The tester's script now finds none valid.

**Test.** `TestAClientOfALargeCacheIsNotFloodedWithNotices`. Later [2,000 proved too many as well](forgetting-is-overtaken.md).
