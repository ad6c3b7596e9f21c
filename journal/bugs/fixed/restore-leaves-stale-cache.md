# After `restore`, the cache served values from the replaced database.

Status: fixed. Rank B.

**Found by** a model that listed the manual's limits.

**How it showed.** An app that caches rows answered with ones that no longer existed.

**Cause.** A restore did not touch Redis.

**Fix.** A volatile Redis is emptied while the app is stopped, just before the commit, so no crash leaves old values beside new rows. A durable one [is kept](../fixed/restore-leaves-durable-cache.md), and the verb says so: its jobs are confirmed data, no backup or point has them, and nothing tells them from cached values.

**Cost.** Sessions in a volatile Redis end, and an unused Redis is booted.

**Test.** `TestARestoreLeavesNoCachedValueOfTheOldDatabase` and `TestARestoreKeepsADurableRedis`.
