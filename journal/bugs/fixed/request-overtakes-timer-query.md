# The first request after a wake overtook a due timer that waited for a query, and got the old value.

Status: fixed. Rank B.

**Found by** [a tester, a model](../../runs/breaking-log-and-folders.md): in 3 of 12 wakes with a `SELECT`, and 12 of 12 with an `INSERT`. The manual then had it as a limit.

**Cause.** A thread that waits on a socket counted as caught up, since it may wait for ever.

**Fix.** The node can see the other end. The request now also waits until the app rests at a moment when neither server is at work, runs a statement, or has a caller that it has yet to wake for.
A server that only waits, as in `BLPOP` or for a lock, holds nothing up. The 2 s for timers [bound this too](../open/timers-are-waited-for-briefly.md).

**Cost.** The time of those queries, and of the database's wake if a timer opens a connection. A database that is busy for another client delays the wake by up to 2 s. Not measured.

**Test.** `TestADueTimersQueriesEndBeforeTheFirstRequest`.
