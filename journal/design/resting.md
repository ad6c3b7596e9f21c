# Resting: fewer polls, and one beat for the rest

Topic: Speed under load. A node's chores for idle stacks wake it together, and those with nothing to watch do not run.

**Problem.** A profile showed that a stack's five idle minutes cost its node more CPU than its wake, its traffic and its sleep together. Each poll was cheap. The cost was in waking Go's scheduler for each.

| What polled | Now |
|---|---|
| Each cell's count of memory kills, every 4 s, also for over 100 spare cells. Only cgroups of version 1 need it | Only claimed cells, on the beat |
| The shared files, once a second for each awake stack | Once a second for all |
| A search of all links into `/opt`, every 10 s | Every 5 minutes, and at once if a folder with such links changes |
| The watcher of `/proc`, as Redis opens its own `stat` four times a second | A `stat` file is reported once |
| A whole collection as often as every 4 s, since a trickle of requests counts as quiet | Once a minute, unless there has been a wake |

`wait.Beat` returns the time to the clock's next multiple of a gap, so chores need no shared timer.

**Result.** One node with three idle apps, each with a Redis, used 1,437 ms of CPU in 90 s before, and 360 ms after. Its threads ran 51,562 times, and then 10,899. That is one run of each, side by side on three cores, under cgroups of version 1. The changes were not measured apart.

**Three things were taken back from the first version.** A box's first look at its files is a whole second after it was taken, since the beat could fall within the wake.
Only `stat` files get a mark that silences them, since marks are limited for the whole node. And a wake ends the pause between collections, or a node would keep a storm's garbage for a minute.

## The second round

Seven awake stacks on one of three nodes still took 0.60 to 0.68 of the release's CPU. In a minute's profile of their home, Go's monitor and scheduler had 44% of 2,990 samples, and follow whatever wakes the process.

| What polled | Samples | Now |
|---|---|---|
| Five remounts a second for each stack. Each waits for RCU, and each stack had a timer, and so a thread | 315 | One timer for all. `/etc` and `/opt` are the node's own, and are remounted once it has changed them. The machine's folders get one a second, or one in 10 s while the stack is idle |
| The survey read each process's maps twice | 143 | Once: 71 |
| An app's held files, with several calls for each descriptor | 95 | One call: 66 |
| Free memory, four times a second | 84 | Once a second while over 8 GiB are to spare. A wake that finds no memory brings the quick pace back at once |
| The review of forks' copies, and the look at a history's room, each on a timer of its own | | On the beat |

A stack is idle if it has no workers or timed work, and has had no request, tunnel or command for 3 s. A remount drops all that it has looked up, so only a name that its own timers use can be 10 s old, where it was 1 s.

`tidelab bench idle-awake --heap-mb 256 --db-mb 32 --cache-mb 16`, in % of a core for each stack. The runs of a row shared four cores of a machine with a load of 60 to 150.

| Seed | `53947997` | Before | After | After, against the release | The nodes while those sleep: the release, after |
|---|---|---|---|---|---|
| 1, under `perf` | 0.96 | 0.64 | | | 3.24 |
| 2 | 1.24 | 0.74 | 0.58 | 0.47 | 3.79, 0.99 |
| 3, beside other tests | 0.55 | | 0.34 | 0.62 | 3.66, 1.03 |
| 4, with 3 | 0.50 | | 0.37 | 0.74 | 3.83, 0.94 |
| 5, beside other tests | 0.59 | 0.45 | 0.39 | 0.66 | 2.72, 0.65 |

So these changes took 22% and 13% off, and [half is not shown](../bugs/fixed/idle-stack-cpu.md). They were not timed apart. A likely reason for the spread is that a poll costs less on a core that is already awake, which leaves the work that both versions share.

**Wrong guesses.** The followers' writes looked like the node's chores. They are PostgreSQL's first autovacuum and its caches of the catalog. And a write's point first came on the beat, up to 2 s early, which the simulation caught.

**Not built.** inotify on the folders that are copied from `/etc` would save about 3%, and miss a file that is mounted there. A slower Redis would make blocked commands, and so BullMQ's jobs, later.
