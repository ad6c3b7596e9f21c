# Wake for work: read more queues, and stay awake in doubt

Topic: Saving and waking processes. An app with one of the queues below sleeps while the node can tell when its next job is due.

**Problem.** [Timed work](timed-work.md) kept every app with such a queue awake all day, however few jobs it had.

**Decision.** The dependency stays in the release's list, so the app is still revived after a crash or its node's death. It no longer keeps the app awake by itself.
Each look must instead show that the library takes its jobs from the stack's own database or cache, and that nothing is in doubt. `status` names the doubt.

## For all queues

| Question | Option | Outcome |
|---|---|---|
| A job that is added between the last look and the freeze | Accept it, as [Sidekiq and BullMQ did](../bugs/fixed/last-moment-job-waits.md) | The gap is up to 3 s while an app ends a collection, and the job would wait for a visitor |
| | Call the sleep off | Not built. A drain cannot be called off, so it needs a second way too |
| | Look again under the frozen app, and seal a wake | Chosen. In doubt the wake is a second later |
| A job that begins while the stack waits for its turn to be saved | Look again after a wait of 8 s | Chosen, only for apps with jobs, since the look holds the turn |
| A job that is a minute overdue | Give it up, as for BullMQ | Its worker may poll every 5 minutes |
| | Stay awake | Chosen. A dead-letter queue that nobody reads keeps its app awake, as all were before |
| A job that is added through a tunnel | Wake the app with the tunnel | Chosen. It used to be awake, and no look comes while a tunnel is open |
| The home has died | The others ring after 3 s, as for a cron line | With the rounding to seconds that left 1 s of the 5 for a takeover |
| | After 0.5 s | Chosen. They rang anyway, since an open epoch proves nothing |

## pg-boss

One statement reads a running job and the first that waits, in each schema that has pg-boss's type and tables. The session has the role `app`, is read-only, and has only the catalog in its path.
The role for backups would get in beside a full pool, but it bypasses row security, and a table's types and policies can run the tenant's code.

| Question | Option | Outcome |
|---|---|---|
| When has a rule been served? | Once `cron_on` has passed its time | Dropped at the design. pg-boss adds its own estimate of the clocks' skew, so a look just after the time can miss the rule, which a sleep would then skip |
| | When its window of 60 s is over | Chosen. A rule costs a minute awake |
| Rules that two parsers read differently | Stay awake | For `L`, `#`, a step in weekdays, RRULE, no zone, and for two hours after a zone changes its clocks |
| Which lines take jobs? | By their queries | Every instance polls for its own cron queue with the same statement, so a clock that only sends looks like a worker |
| | By a session, if all lines are named `worker...` | Chosen |

## RQ

One more scan reads every key under `rq:`. A kind that is not on the list keeps the app awake, which stands in for a schema version.
Under the frozen app the node does not scan again. It compares Redis's count of `LPUSH`, `RPUSH` and `ZADD` with that before the look.

Three things run out in a sleep. All were found by reading RQ, and the tests sleep past each.

| What | Harm | Answer |
|---|---|---|
| The worker's record, after 8 minutes | It comes back with a heartbeat and no pid, so the app would never sleep again | A worker is known by the name of its connection |
| The scheduler's lock, after 61 s | Its holder never checks it. A second worker takes it at the wake, and both may queue a job | An app with a lock and two workers stays awake |
| The socket's timeout, 10 s after that of its `BLPOP` | The worker may leave with status 0. In its first 10 s that counts as finished, for good | The app stays awake until its workers would be started again |

## Celery

A worker acknowledges a task as it begins, so a task that runs and only waits shows in no key.

| Option | Outcome |
|---|---|
| Look at what the pool's processes wait in | Not built. It is a guess, and says nothing of threads or gevent |
| Listen to the workers' heartbeats | Not built. Each look would take 2 s, and `--without-heartbeat` is common |
| Ask them, as `celery inspect` does | Chosen. `PUBLISH` says how many must answer. The answers pass through the list `tidewell.celery.replies`, so the node's user gained `PUBLISH` and `BRPOP` |
| Read a held task's ETA from `unacked`, and wake for it | Not built. After an hour its worker would queue it again beside its own copy. And a worker that boots on another node gets it only after that hour |

So Celery sleeps only while it holds nothing. Beat is known by a worker's settings or a command line, since it leaves nothing in Redis.

## After a release or a crash

An RQ worker asks for its scheduler's lock as it starts, and then [not for ten minutes](../bugs/fixed/deploy-stalls-rq-scheduler.md). No expiry stood still: the platform started workers while the lock was taken.

| Option | Outcome |
|---|---|
| Start new workers once the old version has gone | Passed over at first, since a long job holds them up for 35 s. Added when [a lock proved nothing after a sleep](../bugs/fixed/two-rq-schedulers.md). That job held up the one worker anyway |
| Delete the lock at a boot | Passed over at first, since it names only a pid. Added with a proof from Redis's clients: see [the bug](../bugs/fixed/crash-delays-rq-jobs.md) |
| Start them at once, and again when the lock is free | Not built. It could cut a job off |
| Read the lock, and start them once it is free | Chosen. With RQ 1.13, a job was 0.4 s late after `env set`, and 41 s after a kill, in one run each. Both took over 10 minutes before |

A crash holds up all jobs for the 3 s in which the node watches the lock. One that is renewed while no old version runs is not waited for.

A freeze ends the wait, since nothing would after the wake. That passed with a freeze and a thaw, but with a real sleep the workers never began: the folder that lets them start was root's, and an image has only the tenant's files.
So any sleep within 0.1 s of a promotion could have stranded them. The folder is now the tenant's.

A Celery countdown is not lost in a crash. It stays in `unacked`, which keeps the app awake, until a worker finds it older than `visibility_timeout`. The node now [backdates it](../bugs/fixed/crash-delays-celery-tasks.md); the figures below are from before that. Workers look as they start and then every 100 s.
With a timeout of 60 s and a countdown of 40 s, it ran once, 69 s late, with no visit and `--idle 3s`. The default hour was not waited for, and an undone rewind was not tried: it loads the same keys.

## A cron line's command

It is claimed as a path's call is, and then runs as `tidewell run` does. The command is a field of its own at level 7: in the path's field, an earlier node would have requested it.
A command that begins like a sixth field is refused, so that `0 0 3 * * * /x` stays an error.

## Figures

Milliseconds late, with `--idle 3s`, on four cores of a machine with a load of over 100. Each is one run.

| Library | A job delayed by 100 s | By 45 s | By 45 s, home killed 1 s before | A rule |
|---|---|---|---|---|
| pg-boss 10.0.0, 10.4.2, 11.1.2, 12.45.0 | 1,012 to 1,592 | 1,414 | 1,270 | 3,441 to 7,504 |
| pg-boss 12.5.4, 12.20.0, 12.33.7 | 575 to 1,011 | | | |
| django-rq 2.7.0 | -493 | | | |
| RQ 1.13.0, 2.4.1 | -211, 307 | -576 | 664 | |

A rule's job passes through two of pg-boss's own polls. RQ rounds a job's time down to the second. The two runs of 45 s are of pg-boss 12.45.0 and RQ 1.13.0.

A look at pg-boss took 49 to 55 ms with no jobs, and 110 to 130 ms with a million finished ones. One at RQ took 4 to 6 ms, and 440 to 530 ms with 200,000 jobs' keys. A sleep has three, and then the one under the frozen app.

## Limits

Solid Queue is not read: no source that could be reached has the gem, and nothing was added that could not be run.
A bare timer beside one of these libraries used to run only because the library kept the app awake. A second instance of a library that talks to a server elsewhere is not seen, unless it has a line of its own.
A sleep on order still freezes a job for 10 s, which a shorter lease does not outlast.

**Tests.** `test/e2e/long_wake_for_work_test.go` runs the libraries. `internal/host/agenda_pgboss_test.go` and `agenda_rq_test.go` have the doubts and the last look.

## How each queue and timed work are recognised

If the `Procfile` has a [worker](../../docs/deploying.md#workers), the node reads BullMQ's and Sidekiq's keys in the stack's Redis, in any database or namespace, before each sleep. The stack stays awake while a
job runs, even one that only waits. It is woken for the first delayed, repeating, retried or rate-limited job, and then stays up for its idle time: give a short `--idle` to sleep between frequent jobs.
`tidewell status` shows the `next wake`. A job that no worker takes up holds the stack awake for a minute, and one that blocks its BullMQ worker for up to an hour. The stack also stays awake while the node cannot read Redis, though a password is no obstacle.

These queues are read too, if they are among the app's [direct dependencies](../../docs/sleep.md#timed-work). A delayed job begins within 5 s of its time, unless its worker polls less often. A tunnel to the queue's server wakes the app.

| Queue | Read in | The app stays awake, and `status` says so, while |
|---|---|---|
| pg-boss 10.0 to 12.45 | Any schema of the database `app`, as the role `app` | A job runs or is overdue, unless as a dead letter; a schedule was due in the last minute, or is not plain cron; the schema is of another version; pg-boss is not connected; a line that uses it has a name that does not begin with `worker` |
| RQ from 1.13, also by django-rq | The stack's Redis, if there is a worker line | A job runs, waits or is overdue; two workers run beside a scheduler; `rq cron` runs; a list or sorted set under `rq:` is unknown, as rq-scheduler's are; the workers are under 10 s old |
| Celery 5 | Its workers' answers, as to `celery inspect`, if there is a worker line and the broker is the stack's Redis | A task runs; a worker holds one for later, as with an ETA, a countdown or a retry; beat runs or has a schedule; a worker does not answer. So it is never woken for a task |

Dependencies are read from `package.json`, `requirements.txt`, `pyproject.toml`, `Pipfile`, `Gemfile` and `go.mod`, in the app's folder or an image's working folder, and down to four levels below it. Those for development do not count, nor do hidden folders and those such as `node_modules`, `vendor`, `tests` and `examples`. Give a bare timer a line of its own: beside a queue that the node reads, it is not seen.
An app with a scheduler or a queue among them boots again by itself after a crash or the loss of its node. One that stays awake wakes 10 s after `tidewell sleep` or a drain. It sleeps while its schedules are turned off, as a fork's are.

## Scheduled calls in detail

Redirects are followed [as for the health path](../../docs/deploying.md#the-health-path).
A call counts as done only if it ends below status 400 at its own path and query. The path may have gained a final slash, or a language such as `/en` or `/pt-BR`. A redirect to any other page, such as a login, is reported as a failure.
A call has no time limit and keeps the app awake, but the oldest is cut when a path has over 16 unanswered. Each call's result is in `tidewell logs`. `tidewell status` shows the latest for each path, until the app moves or its node restarts.
