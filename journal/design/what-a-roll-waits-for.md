# What a roll's visitors wait for

Topic: The cluster and its front. Large stacks leave in turns, a stack that stays waits for no copy, and a late visit puts a renewal off. Stands: yes.

## The problem

[`rolling` missed its 500 ms](rolling.md#on-a-quiet-machine), with awake requests of up to 4 s and four cold wakes. A build that logs each step of a hold (`24780118`, never merged) ran it on a quiet machine of 32 cores:

    bin/tidelab bench rolling --db-mb 32 --cache-mb 16 --reboot 5s --seed 1

| Seen | Cause | Change |
|---|---|---|
| In the last stop, sealed stacks waited 2 to 3 s for their next home's claim | All of the node's busy stacks drafted at once, so the last copies most likely queued behind the others' first drafts | Stacks with up to 1.5 GB in all draft at once. The rest serve on, for at most a quarter of their time |
| Under `prepare-reboot`, 474 ms from the seal to the next wake on the same node | The tear-down waited for the copy to the standby, which only a stack that leaves needs first | That copy follows the tear-down |
| Sleepers were stopped for a renewal right after a batch of other renewals | The time of last use came from the survey before that batch. And a visit between the renewal's wake and its order to stop was only waited for | The time is read anew, and such a visit calls the stop off |

**A wrong guess.** We had blamed stopping Redis and storing its keys. That takes 20 to 60 ms.

## Measured

One run each; `cf39c131` is the logging build with the changes. The second run's cores waited 26 s for their host, against 12. Its time limit ended it after 550 s, with both phases measured, perhaps before the audit of rows.

| ms | Before | After |
|---|---|---|
| Awake requests: p99, slowest | 278, 4,274 | 120, **4,665** |
| … over 500 | 243 of 30,549 | 145 of 34,565 |
| … p99 in the kernel patch | 822 | 265 |
| A stop's holds: median, longest (the turns) | 1,443, 4,362 | 696, 2,539 |
| `prepare-reboot`'s holds: median, longest | 954, 1,850 | 632, **5,049** |
| … from the median seal to the median end of the epoch (the copy) | 474 | 56 |
| Wakes: cold, refused (the time of last use) | 3, 1 of 175 | 0, 0 of 193 |
| … over 500 | 6 | **7**, the slowest 862 |
| The kernel patch took | 168 s | **231 s** |

A hold is counted from the save's start until the app runs again, so one that no request met can look longer than it was.
The wakes still miss. One met a save for the reboot, and the others whose traces we have were slow in the app, not held. Three saves under `prepare-reboot` took 1.4 to 4.8 s, where none had taken over 1.0. [That is not traced](../bugs/open/roll-holds-busy-apps.md), and we cannot rule these changes out.

## Not built

| Option | Why not |
|---|---|
| Leave busy stacks to the stop | `prepare-reboot` could not tell of a cache that cannot be kept, and the stop would have all their pages to send |
| Have `prepare-reboot` move them | One hold in place of two, and the best next step. A move's requests keep the 5 s deadline, and the checker would have to know of it |
| Count an app's renewal as a use | It would spare this scenario's sleepers, which wait for their own sleep, and no real visitor |

## The fleet's scripts

Once each with these changes, on four cores of a machine with a load of 70 to 160. `kernel_patch_boots` (with and without `--unprepared`), `new_machines_stay_empty`, `update_stops_busy_app` and `reboot_beside_dead_node` said "right".
So did `wake_after_renewal`, with 295, 371 and 331 ms against 200, 349 and 445 before the update. `busy_stack_pauses` did not, with stops of 0.40, 0.38 and 0.71 s. Neither has run on a quiet machine.

**Tests.** `TestLargeStacksLeaveInTurns` and `TestAVisitPutsOffASleepersRenewalHoweverLateItComes`.
