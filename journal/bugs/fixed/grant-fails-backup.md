# A backup failed if `GRANT` or `REVOKE` was run on a schema during each of its three dumps.

Status: fixed. Rank C.

**Found by** a tester of the storage fixes, a model. It came with [the check for renames](../fixed/backup-beside-rename.md).

**Cause.** That check compares the versions of catalog rows, and a grant leaves the same new version in `pg_namespace` as a rename that is undone.

**First fix.** Each `reg` type makes only the catalogs count that its values are printed from, and `tidewell backup` begins again twice. Grants that never paused still failed it.

**Fix.** PostgreSQL itself can tell the two apart. The name is a key, so `FOR KEY SHARE` under the dump's snapshot follows a row through any number of grants, and fails at a rename. A changed schema is excused if that lock can be had.
The lock needs the right to update the catalog, so a function of the superuser's takes it.

| Dropped | Why |
|---|---|
| Compare names, or excuse a single changed schema | It passes a swap with a new schema that is taken back |
| Follow `xmax` by polling | Two grants between two looks break the chain |
| Keep renames out with an uncommitted grant | The app's grants would wait for the whole dump |
| Restart an older database to add the function | The grant is likely part of a migration, which that would cut |

**Cost.** An older database gets the function only at its next boot after a clean stop, which runs one more short process, or at a restore. Until then its backups fail as before.

**Tests.** `TestADumpFailsIfItsRowsWereReadUnderAnotherCatalog` and `TestAnOlderDatabaseIsBackedUpBesideAGrantOnceItHasRestarted` in `internal/host`.
