# Django was migrated under other settings than it was served with.

Status: fixed. Rank B.

**Found by** a tester, a model, at `a942fbd6`.

**How it showed.** The deploy succeeded, and the database had no table.

**Cause.** `manage.py` defaulted to local settings with SQLite, and `wsgi.py` to those for production.

**Fix.** Where they differ, the server's are the default for `migrate` and `collectstatic`. A first fix set the variable for the whole app, and a second tester had it put a server with a `Procfile` on its development database.

**Test.** `TestDjangosCommandsGetTheServersSettings`.
