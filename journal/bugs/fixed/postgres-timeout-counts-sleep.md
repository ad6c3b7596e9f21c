# PostgreSQL's `idle_session_timeout` counted a sleep, once another of the session's timers rang.

Status: fixed. Rank C.

**Found by** the memory tester, a model: `memory/postgres_timeout_counts_sleep`.

**How it showed.** Under a timeout of 40 s, a session was ended after 13 s awake and 42 s asleep.

**Cause.** The wake put off only the alarm. PostgreSQL has its deadlines on the wall clock, and the alarm for its statistics made it look at them all.

**Fix.** A save finds the table of deadlines in each process that awaits an alarm, and the wake moves those in force on by the time skipped, as it does [for Go's collector](../../design/time-asleep.md).
The table is known by twenty rows that begin with their own numbers. If a later release lays it out otherwise, nothing is written, and the test shows it.

Dropping the alarm was simpler, but an idle session would then never end. No namespace shifts the wall clock.

**Cost.** One page of each such process is touched at a wake.

**Test.** `TestAHiddenSleepCountsForNoTimeoutOfPostgres`.
