# A database that lets nobody in runs for 0.6 s against a frozen app, which can cost a sleep a session or its image.

Status: fixed. Rank B.

**Found by** a tester, a model: `db_runs_on.py`. A worker held all 97 connections. A large result piled up unread, and 4 of 6 sleeps ended in a boot. Short transactions met their idle timeout of 0.5 s.

**Cause.** [Our fix for workers' commits](../fixed/points-lack-workers-async-commits.md) froze the app before the flush. A database that refuses the flush is then given time to do it by itself.

**Fix.** A refused flush is tried again as the role `backup`, for which a new database keeps connections. The logins take time too, so a save that finds too many unread bytes lets the stack run for 0.2 s, twice at most.

**What failed.** Letting the whole stack run for the 0.6 s ended no session and cost no image in 30 sleeps, but [left rows out of the point](../fixed/points-lack-commits-beside-a-full-pool.md).

**A later fix.** Nobody got in if the app had used up a `CONNECTION LIMIT` of its own on the database. But the WAL is the cluster's, so a third try flushes it from `template1`, on which the app can set no limit.
A connection that the node keeps open would have taken one of the app's, and putting the sleep off would keep a poller awake for good.

**What is left.** Nobody gets in beside the full pool of a database from an earlier release, until a backup has met that pool or a restore has replaced the database.
On an overloaded node the flush itself can be slow enough: at a load average of 115, 1 of 12 sleeps beside results of 10 MB ended in a boot.

**Cost.** A second login. An app that never reads those bytes is saved twice more before its clean stop.

**There plain Linux does the same.** PostgreSQL ends the same transaction after 0.6 s of `SIGSTOP` of its client, and tells it so. A lost image is a boot, which `status` names.

**Tests.** `TestAFlushAndABackupGetIntoANewDatabaseBesideAFullPool` and `TestATransactionGoesOnAfterAFreezeOrIsToldWhyNot`. Both have the tag `long`. `TestAFlushGetsInThoughTheAppHasUsedUpItsOwnLimit` covers the later fix.
