# A release that only listened, or whose broken health path was behind a redirect, replaced a working one.

Status: fixed. Rank B.

[The design](../../design/asking-the-app.md) has the cause, the fix and its limits.

**Test.** `TestAReleaseThatDoesNotAnswerReplacesNothingButStillBoots` in `internal/host`.
