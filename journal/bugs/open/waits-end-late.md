# A `poll` that was woken in vain before a sleep can end late, and so, rarely, can `usleep` and `sigtimedwait`.

Status: partly fixed. Rank B.

**Found by** [a tester of the clocks](../../runs/breaking-clocks.md), a model. The manual had it as a limit.

**Cause.** Linux does not tell how long they have left. `poll` waited again for the time that it had waited awake, and the other two started over.

| Part of the fix | How |
|---|---|
| The time asleep | The [mark that `poll` carries](../fixed/poll-changes-register.md) now counts it for all three, and for `semtimedop` and `io_getevents` |
| The time awake | `se.exec_start` in `/proc/TID/sched` says when the thread last ran. [That had failed](../fixed/interrupted-calls.md) on the processors' different clocks, but a freeze now sits on the thread's own |
| `usleep` | The wake makes the call for the time left, with the top of the stopped thread's stack lent to hold it |
| `sigtimedwait` and its like | They have no `restart_syscall`, so the node stops the thread once more when it is due, and ends the call. That also mends them after a survey |

For the last we weighed `EINTR`, which `SIGSTOP` gives and programs may not expect, and changing the caller's timeout, which may be shared or read-only.

**Cost.** Six more reads in `/proc` at a freeze for each thread in such a call, three more stops at a wake for one in a long `usleep`, and a goroutine for one in `sigtimedwait`. Not measured.

**What remains.** The time awake is a lower bound, so a call can be late by up to that time. Of 18,000 readings on three crowded processors, whose clocks were 3.7 s apart, none was too long and 3 were missing.
The count starts anew when a `poll` is woken and finds nothing, and a kernel before 6.15 without `CONFIG_SCHED_DEBUG` has none. The deadline itself is in the task's `restart_block`, which no call or file shows.

**Tests.** `TestWaitsAndTimersEndWhenTheyAreDue`, `TestWaitsThatHideTheirTimeLeftCountTheirTimeAwakeToo`, `TestWaitsThatHideTheirTimeLeftFallDueAfterTheWake`.
`TestAPollThatWasWokenInVainEndsWhenItIsDue` is expected to fail.
