# A first deploy seeded or migrated a live database elsewhere.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** With `SQLALCHEMY_DATABASE_URI=postgresql+psycopg2://…`, the `postdeploy` script of `app.json` left 1 of 500 rows in an outside database. With `RDS_HOSTNAME`, a detected Knex migration dropped a column there.

**Cause.** The client told an outside database by a list of variables' names, and took all else for the app's own. Rails' and Django's detected migrations had no check at all.

**Fix.** `postdeploy` is shown with its `tidewell run` line, and never run, which also ends its repeats after a cut deploy. The node lets a detected migration connect only to the stack's own servers: see [the design](../../design/keeping-a-step-inside.md).

**Cost.** An app with no `Procfile` whose detected migration has so far run on an outside database is refused until it has a `release:` line. While such a migration runs, each new outbound connection of the app costs a listing of sockets and descriptors.
It takes both the client and the home of this release. A build still has the app's variables and the network, so a `build` script that migrates does so.

**Tests.** `TestACommandThatIsKeptInLeavesTheAppItsWayOut`, and `TestANewAppIsSetUpByItsManifests` (`inside`, `manifest`).
