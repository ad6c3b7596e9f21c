# SQLAlchemy with asyncpg cannot use `DATABASE_URL` until the app removes `?sslmode=disable` from it.

Status: open. Rank C.

**Found by** a tester, which is a model, at `193cba1` (`database_url_breaks_asyncpg`).

**How it shows.** The deploy fails with `TypeError: connect() got an unexpected keyword argument 'sslmode'`. SQLAlchemy hands the URL's query to asyncpg as arguments.

**Why it stays.** [Each way to drop the parameter costs other clients more](../../design/extensions.md).

**Test.** `cluster/url_breaks_asyncpg.py` in `test/known`, expected to fail. The tests do not install SQLAlchemy, so its app hands the URL's query to asyncpg itself, as SQLAlchemy 1.4 does.
