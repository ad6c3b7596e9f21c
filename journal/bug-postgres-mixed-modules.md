# A PostgreSQL that is awake while its package is updated can load new modules into the old server.

Status: open. Rank B15.

From the developers' own runs and reading; they are models. It is known bug 16.

**How it showed.** Known from reading; it has not been reproduced.

**Cause,** from reading. The server loads modules on demand from the system's folder, which the update has replaced.

**Test.** No script in `test/known` shows it.
