# In an image or a folder that is not built, SQLAlchemy with asyncpg cannot use `DATABASE_URL` until the app removes `?sslmode=disable`.

Status: partly fixed. Rank C.

**Found by** a tester, a model, at `193cba1`.

**How it showed.** The deploy fails with `TypeError: connect() got an unexpected keyword argument 'sslmode'`.

**Cause.** SQLAlchemy hands the URL's query to asyncpg as arguments.

**Fix.** A Python app that is built, and lists asyncpg, gets the URL without its query. For the others nothing reads their packages. To drop it for all would break apps that add `&...` to the documented URL, and [costs other clients a handshake](../../design/extensions.md).

**Test.** `pythonGetsAnEnvironment` in `test/e2e` for the fixed part, with a stand-in for the package. `cluster/url_breaks_asyncpg.py` in `test/known` is expected to fail.
