# A restore could not replace a database that let nobody in

Status: fixed. Rank C.

**Found by** the third tester of operations, a model. `5369cf9` has it too.

**How it showed.** After `ALTER DATABASE app CONNECTION LIMIT 0` or `REVOKE CONNECT`, `restore` failed with "read the database's settings". After a bad `local_preload_libraries`, it succeeded and carried that setting over.

**Cause.** A restore keeps the present settings, and asked the old server for them.

**Fix.** If the app cannot log in, none are kept, and the restore says so. The backup's own settings still apply.
That could drop settings beside a full pool, which also turns a login away. That refusal does not count, and its test checks so.

**Cost.** One more login for each restore. Such a database still gets no backup.

**Tests.** `TestARestoreReplacesADatabaseThatLetsNobodyIn` and `TestBackupAndRestoreBesideAFullPool` in `internal/host`.
