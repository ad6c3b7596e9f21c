# A restore could not replace a database that did not start

Status: fixed. Rank C.

**Found by** the third tester of operations, a model, by reading. The fourth showed it with a missing WAL, a damaged `pg_control` and a damaged catalog.

**How it showed.** `restore` failed with "start db: it exited with status 1". The only way back was to destroy the app, with its variables and domains.

**Cause.** A restore began, like a command, by starting the database and waking the app. It then asked the old server for its settings, and started it once more in order to stop it.

**Fix.** A restore goes on if PostgreSQL itself has failed to start, and says that the present settings are not kept. A failure of the platform, such as a lost quorum, still ends it.
An image of the app that cannot wake without its database is dropped at the swap, and not before. If the file that names the old major version is empty, the new database has the node's.

**What this could harm.** A database that fails to start only for a moment loses the settings that the backup lacks, so the start is tried again before they are given up. A restore that fails must still leave the damaged cluster alone; the test has that.

**Cost.** None for a database that starts.

**Test.** `TestARestoreReplacesADatabaseThatDoesNotStart` in `internal/host`.
