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
