# A Flask app was started by its bare factory, without the settings of its `wsgi.py`.

Status: fixed. Rank A.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** The factory's default database was in `/tmp`, so a restart lost 5 orders of 5.

**Cause.** The first file that looked like an app won, and `app.py` was read before `wsgi.py`.

**Fix.** `wsgi.py` and `asgi.py` come first, however they get their `application` or `app`. Then comes an app that a usual file makes. A factory is started bare only if no file beside it gives it arguments; otherwise the deploy asks for a Procfile. Changing the order alone would have missed `run.py`, and a wrapped app.

**Test.** `TestAFactoryIsNotStartedWithoutItsSettings`.
