# A deploy put a developer's SQLite journal beside the live database.

Status: fixed. Rank A.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** The release had a copy of the live file, and a `-wal` with a local `DELETE`. 100 rows became 3.

**Cause.** A file that equalled the release's counted as the release's, though the app had made it.

**Fix.** A folder has [one owner](../../design/writable-folders.md#one-owner-for-the-whole-folder). The cost: a release no longer adds files beside uploads.

**Test.** `TestAReleaseNeverUndoesWhatTheAppDid`.
