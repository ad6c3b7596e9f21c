# A release that gives only 404 goes live if the app has no health path.

Status: fixed. Rank C.

**Found by** reading, and shown by a tester, a model. The 404 is the release's own answer, so this is an outage, which a rollback ends.

**Cause.** The node sees the same bytes as from an app that has given up its front page.

**Tried earlier.** [Other refusals](../fixed/refusing-release-goes-live.md) were made to fail. Grading a 404 lower was weighed and not built: every API with no front page would boot three times in each deploy, once as the old release on the new schema.
Storing in each release whether it had a front page was weighed too: a first release is never asked for it, so the second would go unchecked.

**Fix.** Both together. A 404 grades lower than a page, and a release notes that it gave one. After such a release a 404 passes at once. After any other, the current release is booted to compare.

**Cost.** An API boots three times in one deploy, and in each while a replica is below level 8. An app that gives up its front page on purpose needs a `--health-path`. A changed variable that loses the routes is still not seen.

**Tests.** `TestAReleaseThatTurnsAllAwayReplacesOnlyOneThatDoesToo`, `TestAnAppThatIsKnownToLackAFrontPageBootsOnce`.
