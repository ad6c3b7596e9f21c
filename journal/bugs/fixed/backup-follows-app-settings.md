# A backup that was "saved" restored other characters, other generated values or an unfilled view

Status: fixed. Rank A14.

**Found by** the third tester of operations, a model. `5369cf9` has these too.

| How it showed | Cause | Fix |
|---|---|---|
| With `client_encoding = sjis` set for the database, `¥` came back as a backslash. With `latin1`, one `€` failed every backup | `pg_dump` wrote in the app's encoding | Every step speaks UTF-8 |
| `quote_all_identifiers` failed every backup | A role's name was read with its quotes | The steps' own queries turn it off |
| A generated `to_tsvector` or `float8::text` had other values. So had a `numeric` whose type was widened | Only the app's own functions were suspected | Every generated column is compared. The backup fails if one differs |
| A materialized view over forced row security was unpopulated, and a check `NOT VALID` | A dump sets `row_security = off`, which makes such reads fail | Checks are validated under the policies. So is such a view refreshed, and the restore says so, since a policy may show a new session fewer rows |
| A generated column whose function read such a table failed every backup | The comparison had it off too | It is on, unless the column's own table has rows hidden from the app |
| A view that read another through a function was unpopulated | `pg_dump` cannot see that order | Refused refreshes are tried again at the end, in rounds |
| A `citext` domain's check was `NOT VALID` if a column held an array of it | It was lifted for the load, and PostgreSQL cannot validate such a domain later | An extension's immutable functions no longer make a check count as changeable |

A first fix compared only casts through text and text search as well, to spare other apps the scan. The next tester found the widened type, which no list of expressions would catch.

**What this could harm.** Every backup of a generated column now runs one more query, which a migration could fail. So it ignores the app's `lock_timeout`, and a column that has gone makes the dump begin again.
It also names its collation: two that differ would have made it an error. The tests have both.

**Cost.** Two more scans of a table for each generated column. A backup that used to be saved with other values now fails, until the rows are updated.

**Tests.** `TestARestoreHasTheSameRowsWhateverTheAppsSettingsAndPolicies`, `TestADumpOutlastsAMigrationThatDropsAGeneratedColumn` and `TestADumpFailsIfABuiltInWouldGenerateOtherValues` in `internal/host`.
