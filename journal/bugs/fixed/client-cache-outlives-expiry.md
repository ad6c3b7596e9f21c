# After a wake, a Redis client's own cache served keys that had expired in the sleep.

Status: fixed. Rank B.

**Found by** a tester, a model, with node-redis 5 and 50,000 sessions: 6 wakes of 6. [An earlier fix](server-sleeps-beside-client.md) had left this as a race of one tick.

**Cause.** Redis tells a client of an expiry when it comes across the key, and works a backlog off in slices, over seconds.

**Fix.** Before a freeze, if any client is tracking, the node flushes one of the 16 databases that is empty. Redis then tells every such client to forget all keys. To wait for the backlog after the wake would have cost each wake of every app a question to Redis.

**Cost.** One `INFO` at each sleep, and such an app's first reads after a wake go to Redis.

**Left.** A key that a timer reads in the moment between that and the freeze, and an app that uses all 16 databases.

**Test.** `TestAClientIsToldToForgetItsCachedKeysAtASleep`.
