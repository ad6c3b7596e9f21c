# A scheduled call that was redirected, or had `#` in its path, counted as done without having run.

Status: fixed. Rank B.

[The design](../../design/asking-the-app.md) has the cause, the fix and its limits.

**Test.** `TestACallCountsOnlyIfItsRedirectsEndAtAnAnswer` in `internal/stack/schedule`.
