# A backup beside a rename said "saved" with data of no one moment

Status: fixed. Rank A4.

**Found by** a tester of the backups, a model.

**How it showed.** Two schemas traded names during a dump, and each one's tables were restored with the other's rows, beside older rows elsewhere. After `ALTER TYPE ... RENAME VALUE`, rows came back with other labels.

**Cause.** `pg_dump` selects rows by its snapshot. But the server looks names up, and prints values and definitions, by the present catalog, and `pg_dump` locks only relations.
[The earlier fix](../fixed/backup-lacks-data.md) compared tables, schemas and labels once, at the first byte. It missed every later change, and earlier ones to sequences, views, functions and types.

**Fix.** `catalog_versions.sql` lists the version of each row in the catalogs that the server reads in that way. The snapshot's list is compared with the present one twice.

| When | What counts | If it has changed |
|---|---|---|
| At the first byte, when `pg_dump` has every definition | Everything, and the functions on which generated columns were checked | The dump begins again, up to ten times |
| At the end | What printing rows depends on: schemas, sequences, the enums and row types that columns hold, and the kind of name that a column of `regclass` or the like holds | `tidewell backup` begins again, twice, and then fails and says so |

Versions are compared and not names, so a rename that is undone counts too. Settings from `ALTER ROLE` are outside the snapshot, and are read before and after.
To compare everything at the end would be simpler. But a `TRUNCATE` or `REFRESH` that waits for the dump's locks commits just then, and an app that does those often would never get a backup.
For the same reason temporary objects never count, and a materialized view counts by its name.

Sequences have no snapshot, in any dump: each is saved at the snapshot's value or a later one.

A tester then failed a backup with one `REINDEX`: an index's row type is 0, and so is the element type of every plain column. Indexes now count only by the rule for names.
A sequence that is restarted during the dump still fails it, since it would be saved behind its rows.

**Cost.** Three reads of the catalog in place of two, and larger ones. A dump is also [spoiled by a grant on a schema](../fixed/grant-fails-backup.md), which would have done no harm.

**Tests.** `TestADumpFailsIfItsRowsWereReadUnderAnotherCatalog` and `TestADumpBeginsAgainIfItsDefinitionsWereReadUnderAnotherCatalog` in `internal/host`.
