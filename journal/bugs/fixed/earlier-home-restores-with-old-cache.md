# In a half-finished upgrade, `restore` kept the old cache.

Status: fixed. Rank B.

**Found by** a tester, a model, at `4dda90e5`.

**Cause.** The home [empties the cache](restore-leaves-stale-cache.md), which `62b2aab3` does not.

**Fix.** An upgraded node passes no restore to such a home, and says to upgrade it or move the app. Emptying the cache from outside would come after the app serves again.

**Limit.** A call to a node of `62b2aab3` gets that release's behaviour.

**Test.** `TestARestoreLeavesNoOldCacheInAHalfFinishedUpgrade` in `test/ops`.
