# A deploy replaced one subfolder of a live store.

Status: fixed. Rank A.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** The log in `wal/` was kept and the snapshot in `snap/` replaced: 20 rows became 5.

**Cause.** Each subfolder was judged alone.

**Fix.** The whole persisted folder has [one owner](../../design/writable-folders.md#one-owner-for-the-whole-folder).

**Test.** `TestAReleaseNeverUndoesWhatTheAppDid` and `TestRandomReleasesLoseNoFileOfEitherSide`.
