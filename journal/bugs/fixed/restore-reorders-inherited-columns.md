# A restore put a child table's inherited columns first, if its parent had gained one since the child was made.

Status: fixed. Rank B.

**Found by** a tester, a model, after [the same in an upgrade](../fixed/upgrade-changes-values.md). `SELECT *` and an `INSERT` without a column list then met two values swapped. So did a column whose type is that table's row.

**Cause.** `pg_dump` writes `CREATE TABLE ... INHERITS`, which cannot keep the order. Plain PostgreSQL does the same. At first `backup` only named each such table.

**Fix.** The order is read in the dump's snapshot, and travels as `column-orders.json`. The loader makes such a table with one more parent, which comes first and has all the columns in their order, and then removes that parent. An upgrade does the same, and no longer refuses.

**Not taken.** Making the table alone and then having it inherit must spell out every default and check, and marks each column as the child's own, so that it would outlive the parent's `DROP COLUMN`. The list in a dump's `COPY` has the order too, but comes after all that depends on the table, and lacks generated columns.

**Cost.** One more query in each backup. A dump without that file, as from another host or an earlier release, loads as it would in plain PostgreSQL. Past 256 KiB of orders, `backup` says that it leaves them out.

**Test:** `TestAChildTableKeepsTheOrderOfItsColumns` in `internal/host`.
