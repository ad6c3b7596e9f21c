# On a busy node, the first request could overtake a due timer's first query.

Status: fixed. Rank B.

**Found by** a developer, a model, as a test that failed now and then.

**How it showed.** The request got the value that the timer was about to refresh. With four copies of the test on five cores, 20 of 80 runs failed, each at the timer's first word to the database.

**Cause.** The wake asks whether a server is at work by its threads' states. PostgreSQL has no timers to run, so it counts as running while its threads are still parked, and a parked thread sleeps as an idle one does.

We first suspected packets that wait for a busy kernel, and a timer that was frozen just before its wait. Either would have failed at other steps too.

**Fix.** A server is at work until all of its threads have left the parking. None of 80 runs then failed.

**Cost.** An app's first request also waits for that, within the same 2 s. It was not timed by itself.

**Test.** `TestADueTimersQueriesEndBeforeTheFirstRequest` in `internal/host`, unchanged. It shows the bug only on a busy machine.
