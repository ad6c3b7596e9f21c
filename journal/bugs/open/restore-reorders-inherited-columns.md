# A restore puts a child table's inherited columns first, if its parent has gained one since the child was made.

Status: partly fixed. Rank B.

**Found by** a tester, a model, after [the same in an upgrade](../fixed/upgrade-changes-values.md). `SELECT *` and an `INSERT` without a column list then meet two values swapped. Each value stays in its own column.

**Cause.** `pg_dump` writes `CREATE TABLE ... INHERITS`, which cannot keep the order. Plain PostgreSQL does the same.

**Fixed.** `backup` names each such table. Refusing the backup, as an upgrade is refused, would leave the owner with none.

**Left.** The order could travel with the backup, and the loader make the table alone and then have it inherit. It would have to spell out every inherited column, default and check. That was not built.

**Test:** `TestAChildTableKeepsTheOrderOfItsColumns` in `internal/host`, whose last check is expected to fail.
