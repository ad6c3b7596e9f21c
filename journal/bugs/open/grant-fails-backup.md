# A backup fails if `GRANT` or `REVOKE` is run on a schema during each of its three dumps.

Status: partly fixed. Rank C.

**Found by** a tester of the storage fixes, a model. It came with [the check for renames](../fixed/backup-beside-rename.md); `5369cf9` has no such check.

**How it showed.** A `GRANT ON SCHEMA` while rows were read failed the backup. So did `CREATE OR REPLACE FUNCTION`, if any column was a `regclass`.

**Cause.** The check compares the versions of catalog rows. One column of any `reg` type made every kind of name count, and nothing tried again once rows had been sent.

**Fixed.** Each such type now makes only the catalogs count that its values are printed from. And the node gives this failure a status of its own, 412, on which `tidewell backup` empties its file and begins again, twice.
The narrower rule could let a rename through, so the test renames an index under a `regclass` and swaps two functions under a `regproc`.

**Left.** A grant and a rename that is undone leave the same trace in `pg_namespace`. Comparing names, or excusing a single changed schema, would pass a swap with a new schema that is taken back and dropped
just as the dump ends. The backup would then have empty tables. So grants that never pause still fail it, clearly.

| Also considered | Why not |
|---|---|
| Excuse a row whose `xmax` in the snapshot is the present row's `xmin` | It is exact, but only for one transaction in a whole dump, which beginning again covers already |
| Follow that chain by polling | Two grants between two looks break it, and a script makes them so |
| Keep renames out with an uncommitted grant of the backup's own | The app's grants would wait for the whole dump, with whatever locks their migration holds |

**Cost.** Such a backup takes up to three times as long to fail.

**Tests.** `TestADumpFailsIfItsRowsWereReadUnderAnotherCatalog` in `internal/host`, and `TestBackupsBesideOtherWork/again` in `test/e2e`. `backups/endless_grants.py` in `test/known` shows what is left, and is expected to fail.
