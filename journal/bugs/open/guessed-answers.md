# A plain `curl` of a health path can get `ok` for its page, and a release that gives only 404 goes live if it has no health path.

Status: open. Rank B.

**Found by** reading, and shown by a tester, a model. In each, the node sees the same bytes as in a case that the manual promises to treat the other way.

| What happens | Its twin | Tried |
|---|---|---|
| `curl` of a page that is the health path gets `200 ok` while the app sleeps | A monitor that is `curl`, and must wake nothing | [The answer's type and the path](../../design/asking-the-app.md#who-gets-ok) do not tell. Replaying the last answer would serve a stale page |
| With no health path, a release that gives only 404 goes live | An app that has given up its front page | [Other refusals](../fixed/refusing-release-goes-live.md) now fail. Grading a 404 lower was weighed and not built: every API with no front page would boot three times in each deploy, once as the old release on the new schema. Storing in each release whether it had a front page was weighed too: a first release is never asked for it, so the second would go unchecked |

A third case, a body with no length whose writer crashed under a living parent, [ends as on plain Linux](../fixed/cut-response-looks-whole.md), and is closed.

**Tests,** in that order and expected to fail: `TestAScriptThatFetchesTheHealthPathGetsThePage` and `TestAReleaseThatHasLostItsRoutesDoesWorseThanOneThatServes`.
