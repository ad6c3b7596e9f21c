# An app that held every connection to its database could be neither backed up nor restored

Status: fixed. Rank C.

**Found by** the tester of the operator's tools, a model: `backup_needs_free_connection.py`.

**Cause.** The steps log in as ordinary users. PostgreSQL 15 reserves connections only for superusers, and a login that the platform could use for one, the app could use too.

**Fix.** The steps log in as `backup` where that role exists. When they find no free connection, the database restarts once with eight more, and with the role `app` limited to the 97 that it had.
Doing this for every database would need a migration at each one's next boot, perhaps in the middle of a recovery. A restore makes a new cluster, which starts without the reserve.

A database whose owner has set `CONNECTION LIMIT 0` on it still cannot be backed up or restored.

**Cost.** That restart, which ends the app's sessions.

**Test.** `TestBackupAndRestoreBesideAFullPool` in `internal/host`.
