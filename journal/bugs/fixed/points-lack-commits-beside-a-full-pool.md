# Beside a full pool, the point of a sleep lacked rows that were confirmed asynchronously.

Status: fixed. Rank A.

**Found by** a tester, a model: `timers.py full-async limit-async`. 6 of 6 forks lacked rows that their own `/data` listed as confirmed.

**Cause.** [Our fix for a database that ran against a frozen app](../fixed/database-runs-against-frozen-app.md) thawed the app while the database flushed by itself, so the app committed anew. We took that for rare, but the role `backup` had connections of its own only once a backup had met a full pool.

**Fix.** The app stays frozen during that wait. A new database keeps those connections from the start. Now 0 of 6 forks lack a row.

**Cost.** The other bug is back where no login gets in. A new database has `max_connections` 108. The app still gets 97, and the next is refused with "too many connections for role", under the same SQLSTATE.

**Test.** `TestASleepWritesTheCommitsOfADatabaseThatLetsNobodyIn`, with the tag `long`. It replaces one that demanded the thaw.
