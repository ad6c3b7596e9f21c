# A release that gives only 404 goes live if the app has no health path.

Status: open. Rank C.

**Found by** reading, and shown by a tester, a model. The 404 is the release's own answer, so this is an outage, which a rollback ends.

**Cause.** The node sees the same bytes as from an app that has given up its front page.

**Tried.** [Other refusals](../fixed/refusing-release-goes-live.md) now fail. Grading a 404 lower was weighed and not built: every API with no front page would boot three times in each deploy, once as the old release on the new schema. Storing in each release whether it had a front page was weighed too: a first release is never asked for it, so the second would go unchecked.

**Test.** `TestAReleaseThatHasLostItsRoutesDoesWorseThanOneThatServes` is expected to fail.
