# Time asleep counts

Topic: Saving and waking processes. The monotonic clock counts a sleep; children resume first, and the first request waits for the timers that fell due. Stands: yes.

## The problem

The monotonic clock [skipped a sleep](noticing.md), as on a suspended laptop. Three trials by a tester, a model, showed the price: a 5 s token was good after 15 s, nginx with `timer_resolution` served a link 8 s after
its end, and uvicorn dated an answer 15 s back. The first needs the clock to move. The other two keep the time in a variable, and need their timer to run before the request.

## Five designs

`407cc5c` has them all, chosen by `TIDEWELL_CLOCKS`, with `TestCandidates`, which made the tables. `9481024` removed the losers. A month is simulated by dating the image back, which moves every clock but the wall clock.
The minute (65 s) was real.

| Design | Name there | What went wrong, in five simulated months for each program |
|---|---|---|
| Skip the sleep | `suspend` | No due timer ran, in any runtime |
| Count it, and shorten all timers and waits | `jump` | The request beat the due timer 4 times under gunicorn, and once in Java. A master with a watchdog on the monotonic clock killed its worker under a request: 502 |
| … and hold the request until the part rests | `settle` | That watchdog killed its worker twice: 503 |
| … and resume children first | `sigstop` | The JVM ran a task 2,592,000 times for each sleep |
| … and count an hour at most beside a JVM | **Shipped** | The JVM ran it 3,600 times |

After the real minute `jump` and `settle` lost that worker too. None of the twelve programs below failed a request or lost a worker in any run.

The first answer after a simulated month, as the median of 7 wakes, in ms. The designs took turns on 32 cores with a load of 50 to 90, so **the differences within a row are mostly noise**.
The last two columns are the shipped design's `app-timers` phase. Part of that is faults which the request would have met anyway. The minute's figure is the better of an app's first two wakes, with 57 apps running side by side.
These runs came before the two corrections under "Telling rest", and before the cure for Go.

| Program | `suspend` | `jump` | `settle` | Shipped | Held, month | Held, minute |
|---|---|---|---|---|---|---|
| Node 20 | 106 | 76 | 79 | 137 | 9 | 137 |
| Current Node | 94 | 92 | 105 | 116 | 11 | 31 |
| `npm start` | 229 | 143 | 295 | 220 | 19 | 144 |
| gunicorn | 27 | 24 | 30 | 36 | 5 | 31 |
| aiohttp | 26 | | | | | 2 |
| SQLite | 38 | 33 | 34 | 37 | 2 | 5 |
| Puma | 60 | 62 | 94 | 73 | 15 | 101 |
| Redmine | 378 | 371 | 382 | 335 | 68 | 72 |
| PHP | 42 | 61 | 39 | 48 | 5 | 6 |
| Java | 130 | 135 | 204 | 142 | 21 | 26 |
| Go | 60 | | | | | 3 |
| Miniflux | 52 | 123 | 128 | 117 | 28 | 12 |

The gaps: asyncpg and pgx replaced their month-old connections, as they should. The request succeeded, but the test wants the same session, and ended there.

## What the main job pays

`tidelab bench lone` on one node with a heap of 256 MB, a simulated month, and `193cba1` running beside it. 8 or 9 wakes each, once, at a load of 60 to 150.

| App | p50 before and after, ms | MB read | `app-timers`, ms |
|---|---|---|---|
| Node | 102, 116 | 11.3, 10.8 | 2.9 |
| Go | 81, 91 | 6.0, 10.8 | 6.4 |
| Go, a heap of objects | 95, 114 | 9.1, 17.3 | 6.3 |
| Miniflux | 67, 100 | 5.9, 11.4 | 16 |

The Go apps' faults in PostgreSQL rose from 1 or 2 ms to 13 to 25. That fits a pool which now opens a new session, as Node's always did. Redis catches up in 3 ms, mostly while the app is still being rebuilt.

## Go read its whole heap at each wake

Go collects when its last collection is two minutes old. Small test apps hid what that costs. With 256 MB of objects a wake took 473 ms in place of 87, and read 270 MB in place of 10. With a flat heap it took 185 ms in place of 61.

| Option | Verdict |
|---|---|
| Go skips the sleep | It is the runtime that needs the count most, since `time.Now().After(expiry)` uses the monotonic clock |
| Set `GOGC=off` and a `GOMEMLIMIT` | Ends timed collections, but every heap grows to its limit. Not built |
| Move `memstats.last_gc_nanotime` on by the sleep | **Shipped** in `5a8b2f6`, with the figures above. In Go 1.26 only that trigger reads it |

This writes one word of a runtime's own state. The word is found without symbols, by 516 words that must agree with each other: two rings, their count, sum and last entry.
That was not enough: a global `runtime.MemStats` has the same words, comes first, and was overwritten. So the word itself must now give the collection the same age as the wall clock does, within a second.
If a later Go lays them out differently, they should not match, and the app is then only slower. The test would show it.

## So did Node

V8's memory reducer is a timer that collects the whole heap once a program has been idle after a boot or a collection. If the app sleeps before it has run, it is due at the wake.
First wakes with 140 MB of objects, five apps each, in turns at a load of 88: 20 to 39 ms in `193cba1`, and 405 to 885 ms once the sleep counted.

| Option | Verdict |
|---|---|
| `--no-memory-reducer` | 18 ms, which proved the cause. `NODE_OPTIONS` refuses it, and idle heaps would never shrink |
| Do not wait for it | The request meets the same pause, which took 845 ms on cold pages |
| The shim turns incremental marking off for the one turn of the loop after a sleep | **Shipped**: 34 to 49 ms. V8 finds that it cannot start, and tries again in 8 s. Seen in Node 20, 22 and 26 |

A gap of over 8 s first stood for a sleep, which by reading would miss the short ones of a storm. Now a gap of 500 ms has it look whether the clocks were set anew.
It costs 0.3 µs for each turn of the event loop. A Node that an earlier release booted lacks it until it boots again.

## The JVM

`scheduleAtFixedRate` and Java's caches read the same clock, so no design serves both. We tried a task that inserts a row each second.

| Choice | Harm after a month |
|---|---|
| As `SIGSTOP` | 2,592,000 rows are owed. They came at 140 a second, which makes five hours awake |
| As a suspend | None are, but every entry that was fresh at the sleep is served after it, however short its life |
| An hour as `SIGSTOP`, the rest as a suspend | 3,600 rows at 230 a second, or 16 s. Only lives of over an hour are stretched |

[An agent has since lifted the limit](../bugs/fixed/jvm-counts-an-hour.md); it stays for a JVM without that.
The plan was to pick one of the first two, and the suspend does less harm. But it would leave the 5 s token good, so we took the third. The limit holds for the whole tree, since processes compare their readings.
Erlang's `timer:send_interval` made up for its ticks before, too: an empty month took under 6 s, and requests were answered meanwhile. It cannot have the limit, since its time of day would fall behind.
A hand-written loop that adds a period to its deadline cannot be recognised, and now replays the sleep.

## Telling rest

A part rests if every thread sleeps, and its CPU time is the same before and after the look. Two guesses were wrong, and showed only when the tests were repeated under load.

- **That a thread which sleeps inside a system call is idle.** A fault in the call sleeps in the same state. Parents ran before their children in 13 of 60 runs. `wchan` tells them apart (`41ab269`).
- **That 10 ms of CPU time mean a busy program.** On a loaded machine a wake of 15 idle threads can cost that much, and the wait ended early in at least 14 of 150 runs. With user time alone, it did in none (`18a96fa`).

Past its limits the design is `jump` again. They were 10 ms of CPU time and 200 ms in all, and [gave stale answers](../runs/breaking-clocks.md). Right answers come first, so they are 200 ms and 2 s.

| First wakes, in turns, at a load of 80 to 170 | Stale, before and after | Median ms |
|---|---|---|
| gunicorn, where one of ten timers computes | 4 and 0 of 5 | 98, 144 |
| Java with six timers | 2 and 0 of 9 | 234, 254; the worst 324, 625 |

Sixty threads that tick every 10 ms then held one wake in five for the whole 2 s, as one always ran during the look. So ten looks that find no thread at work also end the wait; the worst was then 214 ms.
Leaving out the JVM's compilers and periodic thread (`0f09612`) gave a median of 235 ms against 277, in 15 wakes each that ranged from 72 to 717. That is noise, so it was taken out.

## Watchdogs and servers

- **Puma** reads one check-in between two looks at all its workers, so children first cannot save more than one. Its shim stays. The earlier shim told a sleep by what the monotonic clock had skipped,
  and lives on in images. A Puma that has it keeps skipping sleeps until it boots.
- **gunicorn** 20 and 25 read heartbeats from a deleted file's times, which are new after a wake. That also covers large workers, which start after their master. Restoring those times would undo it.
- **PostgreSQL** keeps skipping. Its expiries are on the wall clock, and a due `idle_session_timeout` ends a session that the app would have kept alive.
- **Redis** counts. Its next tick would close idle clients in any case, and it is better that the app hears of that before the request.
- **Node's shim** still corrects `performance.timeOrigin`, which falls behind beside a JVM and on a node of an earlier release.
- **A timerfd or POSIX timer** on the monotonic clock reports one tick for the whole sleep.

## What each runtime sees, in detail

| Subject | After a wake |
|---|---|
| CPU clocks and `getrusage` | Start from zero: Linux can neither set nor shift them. CPU timers keep their time left, and Node's `process.cpuUsage()` goes on from its last reading, unless its process lacks the app's `NODE_OPTIONS` and was not started as `node` by Node's `spawn`, `fork`, `exec` or `execFile`. |
| Forked workers | Those of a [paged](../../docs/images.md#waking) part [no longer share unchanged pages](../../docs/apps.md#limits). |

The first request waits until all the app's threads wait again, and its servers are not at work. A timer that waits for a lock or for a server outside is not waited for.
A process that computes for 200 ms is not waited for any longer, and none is after 2 s.

| Program | After a sleep |
|---|---|
| The JVM | `JAVA_TOOL_OPTIONS` gains `-agentpath:/.tidewell-jvm.so`, with which an executor's `scheduleAtFixedRate` skips its missed runs once it is 73 minutes behind. An app whose commands or variables ask for an archive of classes gets no agent. If a JVM lacks it, the monotonic clock of the whole app counts at most an hour of each sleep |
| Erlang | `timer:send_interval` makes up for every tick. `ERL_AFLAGS` gains `+c false`, which ties its clocks to the wall clock |
| A loop that adds a period to its last deadline | Makes up for every tick, as after `SIGSTOP` |
| A program that counts its ticks | Sees one. uvicorn renews its `Date` at every tenth, so [the proxy does](../../docs/proxy.md#headers) meanwhile |
| Go | Its collection every two minutes counts only time awake: the node moves on the runtime's note of the last one, and leaves a minute after each wake |
| Node | `NODE_OPTIONS` gains `--require /.tidewell.cjs`, which puts V8's collection of an idle heap off until 8 s after the wake |
| Puma | `RUBYOPT` gains `-r/.tidewell.rb`, so that the master forgives its workers the time slept |
| A timeout on a call that was out, such as `BRPOP` | Can fire before the answer is read, as after `SIGSTOP` |
| `sigtimedwait`, `semtimedop` | End at the wake if their time is up, and otherwise start over |
| `poll`, `usleep` | End when due, counted from when their thread last ran. So a `poll` that was woken in vain, as by an event that another thread took, ends late by what it had waited until then |
| Pools | Close the connections that have become too old, and open new ones |
| PostgreSQL | Its timers skip the sleep, so `idle_session_timeout` goes on from where it was |
| Redis | If you set `timeout`, it closes no idle connection until that long after the wake. Meanwhile the setting reads 10^9 higher |

A start script that sets one of those variables must keep the old value. Node's permission model refuses to read that file, so it is left out where the flag is in a `Procfile` line or your own `NODE_OPTIONS`.
If a script has the flag, or a packed Node takes no `--require`, begin the line with `NODE_OPTIONS=`.
