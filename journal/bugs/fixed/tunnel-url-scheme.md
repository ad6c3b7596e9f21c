# SQLAlchemy refused the URL that `tunnel` prints.

Status: fixed. Rank C.

**Found by** a tester, a model, at `5ca15c95`.

**How it showed.** `NoSuchModuleError`, though `DATABASE_URL` worked.

**Cause.** It began with `postgres://`.

**Fix.** It begins with `postgresql://`.

**Cost.** A script that looks for the old scheme must change.

**Test.** `TestOnlyItsURLLeadsIntoATunnel`.
