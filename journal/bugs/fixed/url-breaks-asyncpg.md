# SQLAlchemy with asyncpg could not use `DATABASE_URL` until the app removed `?sslmode=disable`.

Status: fixed. Rank C.

**Found by** a tester, a model, at `193cba1`.

**How it showed.** The deploy fails with `TypeError: connect() got an unexpected keyword argument 'sslmode'`.

**Cause.** SQLAlchemy hands the URL's query to asyncpg as arguments.

**Fix.** A Python app that is built, and lists asyncpg, gets the URL without its query. So, in a second step, does an image that holds the package, and a folder that is not built and lists it, holds it, or names it in Python files up to three folders deep.
To drop it for all would break apps that add `&...` to the documented URL, and [costs other clients a handshake](../../design/extensions.md).

**Tests.** `cluster/url_breaks_asyncpg.py` in `test/known`, `pythonGetsAnEnvironment`, a case of `TestBuilds`, with a stand-in for the package, `TestAnImageWithAsyncpgGetsAPlainURL` and `TestAFolderThatIsNotBuiltGetsAPlainURLForAsyncpg`.
