# A backup said "saved" with an empty table, an empty dump or half of `/data`

Status: fixed. Rank A4.

**Found by** the backups tester, a model: `backups/backup_during_rewrite.py`, `backup_cut_short.py` and `backup_during_restore.py`.
All three come from taking `pg_dump`'s exit status, and the end of a call, for proof of a whole backup.

## A table was empty

A backup that began during `ALTER TABLE ... TYPE` had none of that table's rows. `pg_dump` takes its snapshot and then waits for its locks, and a table that was rewritten or
truncated meanwhile looks empty to the older snapshot. Two tables that trade names do the same harm, since the lock and the `COPY` go by name.

The dump now runs on an exported snapshot. `pg_dump` writes nothing before it has every lock, so at its first byte the step compares the catalog's row versions in that snapshot with the present ones:
tables, columns, schemas and enum labels. If one has changed, the output is dropped and the dump begins again, up to ten times. Tables that are newer than the snapshot do not count.

| Other way | Why not |
|---|---|
| Lock the tables from a second session first | A migration queues behind that session and `pg_dump` behind the migration. PostgreSQL cannot see this deadlock. |
| Compare after the dump | An app that truncates a table now and then would never get a backup. |
| Compare `relfilenode` | It misses names that are traded. |

The first attempt compared the set of `(oid, xmin)` pairs, and the script still failed. A table's system columns keep the `xmin` of its creation, so they stood in for the table's own old row. The column's number is now part of each line.

## The dump was empty

The last piece of output waited at the gate after `pg_dump` had exited. When the home lost its quorum the gate refused it, and `detach` dropped that error. It is now the call's outcome, for commands too.

## `/data` was half swapped

The snapshot could be taken while a restore moved the files. It is now taken by a guest, and a swap ends the other guests and admits none. A restore could also fall between the backup's two calls.
The dump's answer therefore names the cluster, by PostgreSQL's system identifier, and the second call fails unless that cluster is still the app's. This also catches an app that was destroyed and made again,
and unlike a count in the node's memory it survives a sleep or a move between the calls.

An app that could not be paused used to be archived anyway. The backup now fails, unless the app is stopping or has a process that can never be traced: then `/data` is as a power cut would leave it.

## Cost

A dump needs three connections for a moment, not one. An app that truncates a table without pause gets a failed backup that says so. The dump's `End` has a new field, and `/backup/data` a new parameter.
A client or node of the previous release ignores them, and then the halves are not tied.

**Tests.** `TestBackupsBesideOtherWork` (`rewrite`, `halves`) in `test/e2e`, and `TestOutputThatIsNotDeliveredFailsTheCall` in `internal/host`.
