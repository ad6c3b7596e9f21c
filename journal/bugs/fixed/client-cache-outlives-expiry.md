# After a wake, a Redis client's own cache served keys that had expired in the sleep.

Status: fixed. Rank B.

**Found by** a tester, a model, with node-redis 5 and 50,000 sessions: 6 wakes of 6. [An earlier fix](server-sleeps-beside-client.md) had left this as a race of one tick.

**Cause.** Redis tells a client of an expiry when it comes across the key, and works a backlog off in slices, over seconds.

**Fix.** A sleep notes whether any client is tracking. If so, the wake holds requests while it has Redis scan each database that has expiries, which sends the usual notices. Other wakes only look for that note.

**What failed.** We first flushed an empty database before the freeze, which has Redis tell such clients to forget all keys, and cost a wake nothing. A second tester, a model, crashed an app with it at every sleep: that notice has no keys, and a handler that has never seen a flush takes the first. A timer could also read keys again before the freeze.

**Cost.** One `INFO` at each sleep. Such an app's wake reads all of Redis's keys, and [holds requests](../open/tracking-client-slows-wake.md) for up to 2 s.

**Left.** A cache with more keys than that time allows. The app's log says so.

**Test.** `TestAClientHearsOfTheKeysThatExpiredInASleepBeforeTheFirstRequest`.
