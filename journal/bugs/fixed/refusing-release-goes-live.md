# A release that turned every request away replaced a working one.

Status: fixed. Rank B.

**Found by** reading [the design](../../design/asking-the-app.md), and shown by a tester, a model.

**How it showed.** A release that gave only 400, as Django does for a host that it does not know, only 503, or 404 on its health path went live.

**Cause.** Only a 500 or silence on the front page was compared with the current release.

**Fix.** An answer has one of three grades, and a release must not get a lower one than the current release, on an unchanged health path or else the front page.
What an owner may well mean passes: a demand to log in, a 503 with `Retry-After`, and a 404 for the front page of an app with no health path. [That last case](../fixed/release-of-404s-goes-live.md) was graded later.

**Cost.** An app whose check is always turned away boots three times in a deploy.

**Test.** `TestAReleaseThatTurnsAllAwayReplacesOnlyOneThatDoesToo`.
