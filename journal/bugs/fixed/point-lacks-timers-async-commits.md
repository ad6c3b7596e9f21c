# The point of a sleep lacked what an app's own timer had just committed with `synchronous_commit=off`.

Status: fixed. Rank B.

**Found by** a developer, a model, by reading. A test then showed it at its first run: a boot from the volumes alone lacked the row.

**Cause.** A freeze flushed only after a request, or for [an app with workers](points-lack-workers-async-commits.md). It guessed that no other app commits.

**Fix.** The database is always frozen last. It is flushed first, unless the kernel shows that none of its connections has carried data or closed for 3 s. A reset leaves no time behind, so any since the wake counts as traffic.

**Tried.** A flush at every sleep. For the hello app it added 2 to 3% to the bytes that the database's wake reads, and about 25 ms to a sleep. It would also open a session in each idle stack of a node that stops.

**Cost.** 6 to 15 ms at each freeze of an idle database, to list the sockets. In six wakes the bytes read stayed within 0.3% of what they were.

**Tests.** `TestAServerIsSilentOnlyIfThatIsSure` and, with the tag `long`, `TestASleepWritesWhatAnAppsOwnTimerHasCommitted`.
