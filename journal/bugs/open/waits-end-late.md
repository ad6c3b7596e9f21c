# `sigtimedwait` and `semtimedop` can end late after a sleep, and now and then so can `poll` and `usleep`.

Status: partly fixed. Rank C.

**Found by** [a tester of the clocks](../../runs/breaking-clocks.md), a model. The manual had it as a limit.

**Cause.** Linux does not tell how long they have left. `poll` waited again for the time that it had waited awake, and the other two started over.

| Part of the fix | How |
|---|---|
| The time asleep | The [mark that `poll` carries](../fixed/poll-changes-register.md) now counts it for all three, and for `semtimedop` and `io_getevents` |
| The time awake | `se.exec_start` in `/proc/TID/sched` says when the thread last ran. [That had failed](../fixed/interrupted-calls.md) on the processors' different clocks, but a freeze now sits on the thread's own |
| `usleep` | The wake makes the call for the time left, with the top of the stopped thread's stack lent to hold it |
| `sigtimedwait` and its like | They have no `restart_syscall`, and start over. The first wake or thaw after their time is up ends them |

For the last we landed an alarm, by which the node stopped the thread when it was due, and undid it. A tester showed that while one thread is traced, an ignored `SIGCHLD` fails another's call with `EINTR`.
It also missed waits that fell due just after the wake, and took 400 of them from 71 ms to 369. We also weighed `EINTR`, which `SIGSTOP` gives and programs may not expect, and changing the caller's timeout, which may be shared or read-only.

**Cost.** More reads in `/proc` at a freeze, and three more stops at a wake for a thread in a long `usleep`. At a load of 95 the tester measured median wakes of 40 ms against 23 at `62b2aab3` with 50 such threads, and 214 against 96 with 400.

**What remains.** The time awake is a lower bound, so a call can be late by up to that time. Of 18,000 readings on three crowded processors, whose clocks were 3.7 s apart, none was too long and 3 were missing.
A tester saw waits that went through many sleeps end 0.25 to 1.5 s late, most often a `nanosleep` with a remainder, which does not count its time frozen.
The count starts anew when a `poll` is woken and finds nothing, and a kernel before 6.15 without `CONFIG_SCHED_DEBUG` has none. The deadline itself is in the task's `restart_block`, which no call or file shows.

**Tests.** `TestWaitsAndTimersEndWhenTheyAreDue`, `TestWaitsThatHideTheirTimeLeftFallDueAfterTheWake`.
`TestAPollThatWasWokenInVainEndsWhenItIsDue` and `TestASigtimedwaitFallsDueAfterTheWake` are expected to fail.

`TestWaitsThatHideTheirTimeLeftCountTheirTimeAwakeToo` failed once beside the other unit tests: none of its three waits had been credited with 3 of its 4 s awake. Alone it passed 48 of 48.
The likely cause is that the scheduler's clock leaves out interrupts and what a hypervisor steals. Minutes later those took 0.5 to 1 s of the test's 4 s on the worst processor, but the failure did not recur.
That lateness is this bug, so the old assertion is now its race. A second reader, a model, objected that nothing then guarded the fix. So the test also demands that all three have ended after that missed time, which fails without the fix.

**It is a delay, and no wrong answer:** no wait ends early.
