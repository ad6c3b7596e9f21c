# A plain `curl` of a health path could get `ok` in place of its page.

Status: fixed. Rank B.

**Found by** reading, and shown by a tester, a model.

**Cause.** A monitor that is `curl` sends the same bytes, and must wake nothing. [The answer's type and the path](../../design/asking-the-app.md#who-gets-ok) do not tell them apart. Replaying the last answer would serve a stale page.

**Fix.** The platform answers only at a path of its own, `/.well-known/tidewell/health`. An app that is awake gets its health path in place of that.

Two cases that were filed with it are no made-up answers: [a release that gives only 404](../fixed/release-of-404s-goes-live.md), and [a body with no length whose writer crashed](cut-response-looks-whole.md).

**Tests.** `TestAScriptThatFetchesTheHealthPathGetsThePage`, and `healthPathWakesNothing` in `test/e2e`.
