# A database in the home folder lost every row at the first sleep.

Status: fixed. Rank A.

**Cause.** `HOME` was `/tmp`. [The design](../../design/stop-first.md) has the fix and its options.

**Test.** `TestVersionsShareNoFiles` in `test/e2e`.
