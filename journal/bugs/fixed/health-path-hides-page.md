# Visitors got the platform's `ok` for a page that was also the health path.

Status: fixed. Rank B.

[The design](../../design/asking-the-app.md) has the cause, the fix and its limits.

**Test.** `TestAVisitIsNoHealthCheck` in `internal/stack`.
