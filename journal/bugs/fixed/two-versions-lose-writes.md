# Two versions shared `/data` in every deploy, which lost synced writes, or failed on a lock.

Status: fixed. Rank A.

**Cause.** The old version stopped first only for a port. [The design](../../design/stop-first.md) has the fix and its options.

**Test.** `TestVersionsShareNoFiles` in `test/e2e`.
