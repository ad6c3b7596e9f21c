# Workers, jobs and alarms

Topic: Saving and waking processes. Workers run in the app's part; the node reads their queues before a sleep. Stands: yes.

## The problem

A `worker:` line was refused, so people started workers from the `web:` line, unsupervised. A BullMQ job that waited for 40 s
looked idle from outside: no CPU, no transaction. It was frozen, its lock of 30 s expired on the wall clock, and it ran twice.
Delayed jobs waited for the next visitor.

The choices below were made by argument. Only the chosen ones were built and run.

## Where workers run

| Option | Against it |
|---|---|
| A part of its own for each | The ledger, links and standby all know three parts. File locks in `/data` and `/tmp` would span images. |
| The node starts them through the stub | The node must then keep their pids and pipes across a sleep: a new image format. |
| **A shell script that becomes the server** | Two small shells for each worker, and labels in the log instead of a source of their own. |

The script is ordinary tenant state, so capture, limits and the clean stop needed no change, and an app without workers never sees it.
Workers wait for a folder that the node makes when their version is promoted. Otherwise a deploy that fails would take jobs
with its new code and be killed with them in hand. At first every boot waited so, and a job queued by the first request came before its worker; now only a
candidate that replaces a version does.

Procfiles from elsewhere have lines that nobody means to keep running. `console` and `rake` are skipped by name, and a first run that
succeeds at once is left finished. Any later exit restarts, since some workers leave with status 0 to shed memory.

## Seeing a job

CPU and traffic cannot tell a job that waits from an idle worker, so the node reads the queues' own keys. It does so only for apps with workers: the
scan walks Redis's whole table, which would page it in at every sleep of every stack.

- BullMQ: an id in `active` that still has its lock. Without the lock its worker is dead, and the id must not keep the stack awake.
- Sidekiq: its `busy` count is written with its heartbeat, seconds late, so a job that has just begun is missed. The node compares its
  threads with Redis's blocked clients instead. Other blocked clients of the same app can hide as many jobs. The process's record expires in a sleep, so
  a woken stack waits for the next heartbeat.
- A job that waits in a queue counts as due, since its worker may be starting. One that is a minute overdue has no worker, and is ignored.

## Holds and wakes

An HTTP endpoint or Redis keys would need a listener in every stack, or a connection at every sleep. A file costs one failed `open`. It holds a deadline, not
a flag, so a worker that crashes cannot keep its stack awake for ever.

The earliest time goes into the seal, so all three replicas have it and any can ring. No record claims it, as one does a cron line's time: a second wake does no harm.
Older replicas skip the field.

In one run of `TestJobsAndScheduledCalls` on a loaded machine, a job that was delayed by 100 s began 1.1 and 4.0 s late under the two queues, and BullMQ's
repeats at most 1.3 s. Sidekiq polls its schedule about every 5 s.
