# A PostgreSQL that is awake while its package is updated can load new modules into the old server.

Status: fixed. Rank B15.

From the developers' own runs and reading; they are models. It is known bug 16.

**How it showed.** It was known from reading. On real nodes, a function in PL/pgSQL then failed once its module was replaced beside an awake server.

**Cause.** The server loads modules on demand from the system's folder, which the update has replaced.

**Fix.** Every boot and wake mounts the node's kept copy of the modules over their folder, as only a wake on a replaced server did. A server whose copy differs from what is installed counts as outdated.

**It came back with two versions.** The tester of the operator's tools, a model, installed 17 beside 15. We pinned the newest version's modules, while a database runs its own version, which only its volume knows.
Now the modules of every installed version are pinned, and an update of any of them makes an awake database outdated.

**Left.** A node with under 1.5 GB free keeps no copy. A server that starts in the moment in which the package's files are being renamed can get some of each build.

**Cost.** One more mount in each wake of a database. An extension that the operator installs reaches an awake database only after a sleep or its renewal.

**Tests.** `TestAPostgreSQLThatIsAwakeInItsUpdateLoadsItsOwnModules` and `TestADatabaseOfAnEarlierVersionRunsOnACopyOfItsModules`.
