# A backup failed with "deadlock detected" beside a loop that truncates several tables.

Status: fixed. Rank C.

**Found by** a model that read the fix for [a table that is truncated without pause](../open/some-databases-get-no-backup.md).

**Cause.** `pg_dump`, and the node's own locking, took the tables in their order, and waited for one while they held others. PostgreSQL ends whichever side looks for the deadlock first, which could also be the app's transaction.

**Fix.** A dump waits for good only while it holds nothing. For any later lock it gives way within 0.8 s, before PostgreSQL looks, and begins again with that table first. So it learns the app's order.

**Not chosen.** With `NOWAIT`, two loops on separate tables would keep the dump out for ever.

**Cost.** A table that stays locked for over 4 s sends the dump the slower way, through the node. An app that has already waited for most of a second can still be chosen as the victim.

**Test.** `TestTablesThatAreTruncatedAgainstTheirOrderFailNeitherTheDumpNorTheApp` in `internal/host`.
