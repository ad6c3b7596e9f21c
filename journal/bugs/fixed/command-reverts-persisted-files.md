# A command during a deploy put the old release's files back.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** The deploy succeeded, and the new version served the old prices.

**Cause.** Every start merged its own release, whichever that was.

**Fix.** Only the current release or a candidate changes a folder. Commands wait for a deploy that has changed one.

**Test.** `TestWritableFolders`, case `following`.
