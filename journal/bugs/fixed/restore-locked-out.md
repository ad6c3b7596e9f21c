# A restore could not replace a database that let nobody in

Status: fixed. Rank C.

**Found by** the third tester of operations, a model. `5369cf9` has it too.

**How it showed.** After `ALTER DATABASE app CONNECTION LIMIT 0` or `REVOKE CONNECT`, `restore` failed with "read the database's settings". After a bad `local_preload_libraries`, it succeeded and carried that setting over.

**Cause.** A restore keeps the present settings, and asked the old server for them.

**Fix.** If the database is closed or at its limit, the settings are read through `template1`. If the app cannot log in for another reason, none are kept, and the restore says so. The backup's own settings still apply.

**The first fix did harm.** It dropped the settings at any limit of the database's own, and a tester met one of 5 with a full pool. No crowd drops them now; at worst the restore fails and changes nothing.

**Cost.** One more login for each restore. Such a database still gets no backup.

**Tests.** `TestARestoreReplacesADatabaseThatLetsNobodyIn` and `TestBackupAndRestoreBesideAFullPool` in `internal/host`.
