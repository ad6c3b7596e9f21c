# A backup is refused for as long as a job, with no pause, refreshes a materialized view and then truncates a table in one transaction.

Status: open. Rank C.

Found by a tester, a model. Three backups of three were refused, and nine of nine were made beside jobs that lock only tables.

**Cause.** A dump locks every table before its snapshot, and learns their order from each deadlock. It meets the view only later, in `pg_dump`, and gives way every time.

**Not attempted.** `LOCK` refuses a materialized view, and any statement that does lock one takes the snapshot first. A second session would have to hold the views.

**Test.** `TestAJobThatRefreshesAViewAndThenTruncatesKeepsNoDumpOut` (long) is an expected failure.
