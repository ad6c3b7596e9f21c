# On PostgreSQL 17, backups failed at `transaction_timeout`, and on a node that had started with 15

Status: fixed. Rank C.

**Found by** the fourth tester of operations, a model. `5369cf9` saved both backups, since it neither tried them nor compared generated columns.

| How it showed | Cause | Fix |
|---|---|---|
| With `transaction_timeout` set for the database, a large table with a generated column failed every backup | The steps lifted only the timeouts that 15 has | The login that chooses the role also reads the server's version. From 17 on, this timeout is lifted too |
| A database of 17 moved to a node that had started before 17 was installed. Its backups and restores failed with "unsupported version" | `pg_dump` followed the server's version, and `pg_restore` the node's | If the node's is the earlier, the server's `pg_restore` is used |

**What this could harm.** PostgreSQL 15 refuses a login that names the timeout, so it is not named there. A node's later `pg_restore` is still used, since it reads more archives; `TestRestoreInPlaceBesideALaterPostgres` has that.

**Cost.** A cluster without the role `backup` has one more login in each step.

**Tests.** `TestADumpLiftsTheTransactionTimeoutOfAServerThatHasOne` and `TestADatabaseThatIsLaterThanItsNodesPostgresIsSavedAndRestored` in `internal/host`. They use stand-ins, as the tests have one version.
Both cases were also run on a real 17, before the fix and after.
