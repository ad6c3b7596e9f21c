# A PostgreSQL that is awake while its package is updated can load new modules into the old server.

Status: fixed. Rank B15.

From the developers' own runs and reading; they are models. It is known bug 16.

**How it showed.** It was known from reading. On real nodes, a function in PL/pgSQL then failed once its module was replaced beside an awake server.

**Cause.** The server loads modules on demand from the system's folder, which the update has replaced.

**Fix.** Every boot and wake mounts the node's kept copy of the modules over their folder, as only a wake on a replaced server did. A server whose copy differs from what is installed counts as outdated.

**The first fix missed nodes with two major versions,** which the fourth tester of operations, a model, found. It pinned the modules of the newest, while a database runs the version that made it.
The sandbox is set up before the volume can say which that is, so the modules of every installed version are now pinned. That could harm a node with one version only by a look at one folder.
On a node with two, an update of either marks every awake database as outdated, which costs a renewal.

**Left.** A node with under 1.5 GB free keeps no copy. A server that starts in the moment in which the package's files are being renamed can get some of each build.

**Cost.** One more mount in each wake of a database, for each major version. An extension that the operator installs reaches an awake database only after a sleep or its renewal.

**Tests.** `TestAPostgreSQLThatIsAwakeInItsUpdateLoadsItsOwnModules` and `TestAnEarlierMajorVersionLoadsItsOwnModulesAfterItsUpdate` in `test/ops`.
