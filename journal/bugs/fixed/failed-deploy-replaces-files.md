# A failed deploy left its files in a persisted folder.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** With `--overlap`, a `release:` line failed, and the serving version had the new files. Added files stayed without `--overlap` too.

**Cause.** Nothing undid the merge.

**Fix.** The old files are parked until the deploy is decided, and a failure puts them back.

**Test.** `TestAFailedDeployLeavesTheFolderAsItWas`, and `TestWritableFolders`, case `following`.
