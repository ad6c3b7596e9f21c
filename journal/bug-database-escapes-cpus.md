# PostgreSQL is not held to its app's `--cpus`.

Status: open. Rank B14.

Noted by the developers, and reproduced at `5369cf9` by the tester of the guards between tenants; all are models. It is known bug 20.

**How it showed.** Queries used 2 cores under `--cpus 0.25`.

**Cause,** from reading. The limit is set on the app's part only.

**Test.** `tenants/known20_database_escapes_cpus.py` in `test/known`, expected to fail.
