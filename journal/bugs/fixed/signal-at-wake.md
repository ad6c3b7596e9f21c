# A signal that arrives as an app wakes does not end the `pause()` that it waits in.

Status: fixed. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** The handler ran and the call went on waiting: always for a timer that had fallen due, and in 4 of 160 workers for a signal from the waking
request.

**Cause.** `restartSystemCall` in `engine/capture/registers.go` rewinds to the call, allowing only for signals that were pending at the save. A
later one is handled before the call starts again.

**Fix.** A resumed thread parks with all signals blocked. The node stops it with ptrace as it enters a call, exchanges that call for the thread's own, sets its mask and
lets go (`engine/capture/usher.go`). The kernel then treats any signal as one that came during the call. A process's leader goes first, and takes what is pending for the process, as it would awake.
Images need no change.

**Wrong guesses.** Looking for pending signals just before `rt_sigreturn` only narrows the gap. `PTRACE_DETACH` interrupts the call that the thread is entering, so the tracing thread ends instead.
The first version also stopped threads that had no call to make at a call's entry. The sandbox's seccomp filter answered their call number -1 in RAX, which killed Node and Redis.
The engine's tests had passed, so their filter now answers the same way. It also waited for ever for the leader of a process that was killed just then.

**Cost.** About 1 ms on a wake's first answer: 2.7 to 3.8 ms for Node, 0.6 to 1.2 for Redis and 7.6 to 8.6 for PostgreSQL, in one run each of the engine's benchmarks on a busy machine.

**Test.** `TestASignalAtTheWakeEndsTheCallOfTheMainThread`, and `TestAWakeGoesOnWhenOneOfItsProcessesIsKilledOrStopped` for the fix itself. The find was `signal_at_wake_hangs`.
