# A backup failed with "deadlock detected" beside a loop that truncates several tables.

Status: fixed. Rank C.

**Found by** a model that read the fix for [a table that is truncated without pause](../open/some-databases-get-no-backup.md).

**Cause.** `pg_dump`, and the node's own locking, took the tables in their order, and waited for one while they held others. PostgreSQL ends whichever side looks for the deadlock first, which could also be the app's transaction.

**Fix.** While a dump takes its locks, a second session looks every 20 ms for a cycle of waits through it, and cancels the dump's wait. The dump begins again, in the end with that table first. So it learns the app's order.

**Wrong at first.** The dump gave way whenever a later lock took 0.8 s. A tester, a model, showed that five jobs on separate tables then kept it out for good, and that two shorter waits still ended the app's transaction.

**Cost.** One more session until the dump has its locks. PostgreSQL can still choose the app, if its one look falls in the 20 ms after a cycle has closed.

**Tests** in `internal/host`: `TestTablesThatAreTruncatedAgainstTheirOrderFailNeitherTheDumpNorTheApp` and `TestJobsThatEachLockTheirOwnTableKeepNoDumpOut`.
