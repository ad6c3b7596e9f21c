# Django was migrated under other settings than it was served with.

Status: fixed. Rank B.

**Found by** a tester, a model, at `a942fbd6`.

**How it showed.** The deploy succeeded, and the database had no table.

**Cause.** `manage.py` defaulted to local settings with SQLite, and `wsgi.py` to those for production.

**Fix.** Where they differ, the server's become the default of `DJANGO_SETTINGS_MODULE` for the build and for commands.

**Test.** `TestDjangosCommandsGetTheServersSettings`.
