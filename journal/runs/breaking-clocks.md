# Trying to break time asleep

Topic: Tests and measurements. A second model tried [the design](../design/time-asleep.md) on real nodes, and found an overwritten variable, stale answers, a replay and slow first wakes.

The machine had a load of 60 to 170 on 32 cores. Real sleeps lasted 11 to 63 s; longer ones were simulated.

## What broke

| Find | Now |
|---|---|
| A wake overwrote part of a Go program's global `runtime.MemStats`, in Go 1.17 and 1.26 | Fixed. Tried on 1.17, 1.20, 1.23 and 1.26, and stripped, PIE, cgo and race builds. 1.17 is not written to, and collects. No packed program was tried |
| One timer that computed, or a busy node, let the request pass the other timers, in Python and Java | Fixed, up to higher limits |
| A monotonic timerfd or POSIX timer reported every tick of the sleep | Fixed |
| uvicorn still dated its first answer before the sleep, since it renews that at every tenth tick | The proxy renews such a `Date`. Waiting for ten ticks would cost every wake a second |
| Node collected its whole heap in its first wakes | Fixed |
| Without its shim, Node's derived time falls behind beside a JVM or on an earlier node (from reading) | The shim is back |
| Redis's `timeout` cuts off a client that never reconnects | [Open](../bugs/fixed/redis-timeout-counts-sleep.md) |
| A JVM's first wake is slower | [Open](../bugs/open/jvm-chores-slow-first-wake.md) |

## What held

- The clocks and timed waits of Node, Python, Ruby, Java, PHP, Erlang and Go had expired at the first request. So they had in images of `193cba1`, but for Puma's, as the changelog says, and in Node and Go on a standby.
- gunicorn and Puma kept three forks of 90 MB each. Bursts of 12 requests at four large workers met no stale value in six wakes.
- The pools of knex, Sequelize and SQLAlchemy replaced their connections, also after a wake by `psql`. nginx sent no request down a connection that Node's keep-alive timeout closed.
- Redis keys had expired. Three clients that waited in `BRPOP` lost no job.

## A storm of first wakes

Before these fixes, light storms on a quiet machine had a median of about 150 ms, against about 100 in `193cba1`. After them each ran once more, with heaps of up to 128 MB and 63 wakes, at a load of 110 to 260.
The times, 296 and 442 ms, say nothing at that load, so the gap is still to be measured. A wake read 21.3 MB against 23.5, with 163 faults against 156. The median wait for timers was 8.5 ms in the app, and 6.7 ms in Redis.
Skipping the wait when no timer is due was not built: the deadline of an `epoll_wait` or a relative futex cannot be read, so the program has to run to tell.

## Stated limits

A loop that adds a period to its deadline reads the same clock as a token, so no design serves both. The JVM's hour gives fewer stale answers than a suspend and fewer runs than `SIGSTOP`,
but a token of two hours on `nanoTime` outlives a day's sleep. `poll`, `usleep` and `sigtimedwait` can end late. ioredis's `commandTimeout` fired on a `BRPOP` at each wake.

## The changed tests

| Test | Verdict |
|---|---|
| `TestClocksCountTheSleepAndNeverRunBack` | As strict: it bounds both clocks on both sides. It no longer reads the wall clock, which `TestDerivedClocksTellTheTimeAfterAWake` does |
| `TestAMonthAsleepCountsAndIsNotReplayed` | It excused a lost order after 190 ms, and no longer does. The timerfd's count, which it had dropped, is now in `TestWaitsAndTimersEndWhenTheyAreDue`. The decision outdates the hand-written loop |
| The tests of Node's shim | Back, unchanged |
| `tally.js` in `TestDoubleActivation` | As strict: a pause leaves the offsets alone, and the test still waits until the old copy has tried its write |
