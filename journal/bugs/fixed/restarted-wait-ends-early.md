# `sleep`, `poll` or a timed futex wait can end early with `EINTR`, if a freeze meets it just as a second signal without a handler has woken it.

Status: fixed. Rank B.

**Found by** a tester, a model. `62b2aab3` has it too.

**How it showed.** It took one such wake-up, at any time before the sleep. A thread's `sleep(1000)` ended at the next wake after another thread's `system("true")`, 12 times of 12, and PHP's after `SIGSTOP` and `SIGCONT`.

**Cause.** The kernel goes on in a plain `restart_syscall`, which does not tell what it stands for, and which also wipes [our mark](poll-changes-register.md). So the call could not be repeated.

**Fix.** The freeze reads the sleeping thread's kernel stack, which names `poll` and futexes. All else is a sleep, whose first argument tells which. The count of its switches proves that it has not run since.

**Cost.** Four or five more reads in `/proc` at a freeze for each thread in `restart_syscall`. Such a wait has forgotten its earlier time, and can [end late](../open/waits-end-late.md).

**What that left.** A thread that is runnable or stopped at that moment shows no such stack. Its registers alone cannot tell `poll(NULL, 0, n)` from `clock_nanosleep`.

**Second fix.** The freeze leads a runnable one back into its call under `PTRACE_SYSCALL`, reads the stack there, and stops it at the call's exit. A process that a signal has stopped is never saved,
so its thaw leaves the kernel's restart alone. Each replay costs that thread three more stops. After eight, each spoilt by a further signal, the freeze goes on, and a wake gives `EINTR` as before. We have not seen that.

**Tests.** `TestWaitsThatTheKernelHasRestartedGoOnAfterASleep`. `TestAWaitThatIsFrozenAsTheKernelRestartsItGoesOn` failed for all eight kinds of wait without the second fix. With only the thaw mended it failed 5 runs of 12, and with both none.
