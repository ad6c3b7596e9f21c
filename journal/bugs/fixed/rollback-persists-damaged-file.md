# A rollback copied a damaged file into a persisted folder, where it stayed.

Status: fixed. Rank B.

**Found by** a tester, a model, at `4dda90e5`.

**How it showed.** A byte of an earlier release's file had changed on the disk. After a rollback the app served it, also once the release was mended.

**Cause.** Only current releases were checked, and a folder follows each bundle once.

**Fix.** Before any file is copied to the volume, the whole release is compared with its archive and mended. If that fails, so does the deploy or boot. A check in the deploy alone would miss the boot after `--no-start`.

**Cost.** A deploy that changes a persisted folder's files reads its release once more, while the current version still serves. It was not timed.

**Test.** `TestARollbackCopiesNoDamagedFileIntoAPersistedFolder` in `test/ops`.
