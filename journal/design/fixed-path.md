# The fixed path of a wake

Topic: Saving and waking processes. The app's timers run while its database is rebuilt, and the loop device and the view of its limits are made before they are needed.

**Problem.** Apart from paging, a wake was a chain: the claim, the volume's loop device, the database's rebuild, and only then the app's due timers. A trace of system calls and of FUSE requests showed where each link waited.
The database is the slowest part to rebuild, since its backends open their files only once the claim has brought the volume: up to 50 lookups in a row.

| Change | Why it is safe | Its own phase, p50 in ms, before and after |
|---|---|---|
| The app resumes without waiting for its database. Requests still wait | An app whose database had to boot was resumed and then stopped before, too. It still waits for a called Redis, whose timers may close a connection | `app-neighbours`: 7.7 and 9.2, then 0.01 |
| The loop device is added during the claim | It is not mounted, so a node that loses the claim keeps nobody from it | `app-volume` less `db-volume`: 10.5 and 2.0, then -0.3 and 0.5 |
| The pool gives one sandbox the view of its cgroup | The view holds nothing of a tenant | `app-sandbox`: 4.0 and 3.9, then 2.4 and 2.5 |
| A poll oversleeps by an eighth, not by a third | | Lost in the noise of `app-timers` |
| Wakes share the lock on the template, and a request reads the count of memory kills with one call in place of nine | | Not timed |

Those are two alternating pairs of 30 `lone` wakes with 64 MB heaps, on a machine with a load of about 900. So they show which phases went, and not what a quiet machine gains.

On a quiet 32-core machine we have one pair only, of 36 wakes with 256 MB heaps, without and with these changes and [the single sync](one-sync.md). The median went from 62.5 to 40.7 ms, and the time until the app
gets the request from 30.0 to 19.0. The first run's host was busier, and its faults, which were not touched, took 13 ms against 10. So the gain is smaller than that.
Of the 19 ms, the rebuild takes 10.4 and the timers 4.3, and the claim's 5.0 lie beside the rebuild. The other 22 are the request itself, half of them the app's faults. The rate of an awake stack was not timed there.

| Considered, and not built | Why not |
|---|---|
| Mounting the volumes during the claim | A claimer that loses would hold the device that the winner needs, on a machine with several nodes |
| One `READDIRPLUS` in place of the backends' lookups | The timers now hide them. It would help a database with many sessions, at a cost for each file that is not open |
| Connections to the app that are dialled ahead | A server that takes one connection at a time would wait on the idle one |
| Backends opened ahead | An earlier trial of backends opened before the sleep gained nothing in the tail |

**What is left.** Generations of a forking server still catch up in turn, each on its own faults, which took 113 to 147 ms for Ruby with workers in a storm.
Making a superblock takes locks of the whole machine: beside nodes that were starting we saw both volumes' mounts wait 25 ms together.

**Test.** `TestTimersRunWhileRequestsWaitForTheCalledDatabase`.
