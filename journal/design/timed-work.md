# Timed work: stay awake for what the node cannot foresee

Topic: Saving and waking processes. An app with a scheduler library, or a worker of an unknown queue, does not sleep until its owner says that it may.

**Problem.** A sleep froze every timer, and only BullMQ and Sidekiq got wakes. A Celery job that was due in 20 s ran at the next visit, and neither `deploy` nor `status` said a word.
A nightly job of node-cron's or APScheduler's in a quiet app never met its time. The manual's "timers do not wake an app" did not help: nobody thinks of a library as a timer.

**Decision.** Three things keep a stack awake, and one setting, `sleep_anyway`, overrules them all.

| What | How it is known |
|---|---|
| A scheduler or a queue in the app's own process | A direct dependency in a manifest, from the list in `internal/app/schedulers` |
| A worker of another queue, or a `clock:` line | An unfinished line with no process of its own that is seen to take from Sidekiq or BullMQ |
| A sidekiq-cron rule that is not understood | Its text in Redis |

## Options

| Option | Outcome |
|---|---|
| Wake for the process's next kernel timer | Not built. Every runtime has timers of its own, and node-cron before version 4 ticks each second, so the next timer says nothing about the next job |
| Search the source for `setInterval` and its kind | Not built. It cannot tell a heartbeat from a job, and would end most apps' sleep |
| Read lock files too | Not built. A package that a dependency brings is seldom the app's own timed work |
| Detect in the client | Dropped at the design. It needs a new field in the request, which nodes of `53947997` refuse, and misses images, other clients and a restart |
| Detect at the home, for each new release | Chosen. The list is kept in the release, so that every replica knows whom to revive |
| Let the folder `/tmp/tidewell` vouch for a worker | The first trial. An app that only holds sleep off makes it too, and has promised nothing about wakes. It is also gone after each boot |
| Let any BullMQ queue vouch for all workers | The first trial, and wrong both ways. It hid a Celery worker beside it. And a queue with no jobs is not visited, so an idle BullMQ app would not have slept |
| Compare the count of lines with the count of takers | The second trial. A worker that forks, or a Sidekiq of the web line, [hid a `clock:` line](../runs/testers-of-cc730220.md#timed-work) |
| Have each line's shell write down its pid | Not built. Images of `53947997` have the old script, and would all have stayed awake |
| Follow each taker's parents to its line's shell | Chosen. The shell is known by its script's first words. A taker that has left its parent vouches for nobody, which is the safe side |
| Leave Celery to the rule on worker lines | Wrong: an image's start script runs it from the web line. It and its like are now on the list, so an app that only sends jobs stays awake too |
| Read the workspaces that a manifest declares | Not built. npm, pnpm, Go and uv each have their own form, and `cd server` declares nothing |
| Read every manifest down to four levels | Chosen. A package that never runs may keep the app awake, but `deploy` then says why |
| Turn `sleep_anyway` off when its line is deleted | Not built. Every setting outlives a deploy that does not mention it, and a flag leaves no line. Each deploy says that it is on |

A BullMQ worker is known by the name of its connection, and its process by that connection's port. Sidekiq's heartbeat has its pid.

## What staying awake means

| After | The app |
|---|---|
| Its own crash | Boots at once, at most every 10 s, as beside workers. If it cannot boot it falls asleep, and is tried each hour |
| Its node's death or restart | Is booted by a replica, within about 10 s |
| A drain, a node's stop or `tidewell sleep` | Is sealed with a wake 10 s later. To refuse the order would bar maintenance, and to obey it for good would skip work in silence |
| A rollback | Goes by that release's files and setting |
| A fork | Sleeps, since its schedules are off. It must not cost memory for good |
| The upgrade | Sleeps as before, until its next release. To wake all such apps at once could overfill the nodes, with nobody told why |
| A deploy amid the upgrade | Sleeps, and the deploy says so. At first only the record lost the list: the running app stayed awake, while `sleep_anyway` was refused |

**Cost.** Such an app takes its memory all day. Rails 8 lists `solid_queue` in every new app, so those stay awake even if they have no job. The setting that starts it in Puma is source, which we do not read.
An app with Sidekiq costs a second scan of its keys before a sleep, for sidekiq-cron's namespaces.

[Some queues are now read](wake-for-work.md), and their apps sleep.

**Limits.** A bare timer, a library that is on no list, and a manifest that an image lacks are not seen. Nor is one past four levels, 5,000 folders or 500 manifests of a language. A taker vouches for all else that its own line starts.
After its node's death, an app with workers and `--redis volatile` waits for a request, as before.

**Tests.** `TestAnAppWithASchedulerStaysAwakeUntilItIsLetSleep`, `TestAnAppWithASchedulerComesBackUnasked`, and `internal/host/agenda_unforeseen_test.go`.
