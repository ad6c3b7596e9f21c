# A plain `curl` of a health path can get `ok` for its page, and two failures pass for success: a body with no length whose writer crashed, and a release that gives only 404.

Status: open. Rank B.

**Found by** reading, and shown by a tester, a model. In each, the node sees the same bytes as in a case that the manual promises to treat the other way.

| What happens | Its twin | Tried |
|---|---|---|
| `curl` of a page that is the health path gets `200 ok` while the app sleeps | A monitor that is `curl`, and must wake nothing | [The answer's type and the path](../../design/asking-the-app.md#who-gets-ok) do not tell. Replaying the last answer would serve a stale page |
| A body with neither length nor chunks looks whole if a child crashes under a living parent | The child exits at the body's end. A client with no proxy sees the same clean close | [The main process's fate](../fixed/cut-response-looks-whole.md) is asked. A child may have been reaped by then, and nothing says which one held the socket |
| With no health path, a release that gives only 404 goes live | An app that has given up its front page | [Other refusals](../fixed/refusing-release-goes-live.md) now fail |

**Tests,** in that order and expected to fail: `TestAScriptThatFetchesTheHealthPathGetsThePage`, `TestABodyThatAChildBrokeOffDoesNotLookWhole` and `TestAReleaseThatHasLostItsRoutesDoesWorseThanOneThatServes`.
