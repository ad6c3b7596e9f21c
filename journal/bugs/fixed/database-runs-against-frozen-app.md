# A database whose connections were all taken ran for 0.6 s against a frozen app, which cost it sessions and images.

Status: fixed. Rank B.

**Found by** a tester, a model: `db_runs_on.py`. A worker held all 97 connections. A large result piled up unread, and 4 of 6 sleeps ended in a boot. Short transactions met their idle timeout of 0.5 s.

**Cause.** [Our fix for workers' commits](points-lack-workers-async-commits.md) froze the app before the flush. A database that refused the flush was then given time to do it by itself.

**Fix.** A refused flush is tried again as the role `backup`, which has connections of its own. If that fails too, the whole stack runs for the 0.6 s, and is frozen again.
With that alone no session ended, but 1 of 6 sleeps still booted, since the logins take time too. So a save that finds too many unread bytes lets the stack run for 0.2 s, twice at most. Then none of 6 booted.

**Cost.** A second login, and perhaps a second freeze. An app that never reads those bytes is saved twice more before its clean stop. Where both roles are refused, the point may lack the asynchronous commits of those 0.6 s. The image has them.

**Test.** `TestADatabaseThatRefusesAFlushDoesNotRunOnAgainstAFrozenApp`, with the tag `long`.
