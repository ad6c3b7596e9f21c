# A backup was refused for as long as a job, with no pause, refreshed a materialized view and then truncated a table in one transaction.

Status: fixed. Rank C.

Found by a tester, a model. Three backups of three were refused, and nine of nine were made beside jobs that lock only tables.

**Cause.** A dump locks every table before its snapshot, and learns their order from each deadlock. It met the view only later, in `pg_dump`, and gave way every time.
`LOCK` refuses a materialized view, and any statement that does lock one takes the snapshot first.

**Fix.** A scout, which needs no snapshot, takes the locks of all tables and such views. The dump's session then takes them too, and its snapshot is late enough.
By itself it would queue behind the job, which waits for the scout. So the scout waits for an advisory lock that the dump holds. That makes a cycle, which PostgreSQL ends by moving the dump ahead in the queue, and no transaction fails.

**Cost.** Only after five plain attempts have failed, and only with such a view: one more connection, and a second for each relation that another session waits for. A `REFRESH` then waits for the dump to end, as a `TRUNCATE` does.

**Test.** `TestAJobThatRefreshesAViewAndThenTruncatesKeepsNoDumpOut` (long).
