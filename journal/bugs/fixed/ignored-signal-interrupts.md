# A signal that an app ignores, such as `SIGCHLD`, could end its `epoll_wait` or cut its write short if it came around a sleep.

Status: fixed. Rank B9.

Found by a tester of the engine's fixes, a model. It came with [a fix](../fixed/signal-at-wake.md); `5369cf9` had only the short write.

**How it showed.** 14 calls failed with `EINTR` in 80 sleeps, and one write was short, in a program with no handler.

**Cause.** The kernel queues an ignored signal while it is blocked or its thread is traced, and both are so from the freeze until the wake is over. `engine/capture/usher.go` put each thread
into its call with that signal pending. A `poll` went on in `restart_syscall`, and failed at the next sleep.

**Fix.** A thread is now let go as after a thaw: it is detached, drops such signals, and the kernel repeats its call. It is still put into the call if a stray wake-up does that call no harm.
A freeze takes a process's leader last, since a signal for a stopped leader wakes another thread.

**A wrong guess.** Emptying the queue first is not enough. The thread stays traced until the tracing thread has ended, and a request to detach ends the call too.
A first version relied on that for `poll`, which still failed after 1 to 3 wakes in 100, under 200 signals a second. Now four processes of five threads each saw nothing in 200 sleeps, against about 65 ended calls in 60 before.

**What it could harm.** A handler that runs in the microsecond between the kernel's restart and the call does not end that call, as after any `SIGCONT`. So `pause`, `wait` and the like keep the
old way, and the page of the call's instruction is mapped beforehand. Workers in `sleep` that the waking request signalled returned 6,000 times of 6,000.
A tester found that an `epoll_pwait` then took a signal that only its own mask blocked. A call whose mask blocks more than its thread's keeps the old way too, so an ignored signal that both let through can still end it at a wake.
A thread that is traced for the moment of a freeze or a wake can still be the target of an ignored signal, which may then wake another. We have not seen that since.

**Test.** `TestAnIgnoredSignalAtTheWakeEndsNoCall`, and `TestASignalThatACallBlocksWaitsForItsEnd` for the fix itself. The find was `ignored_signal`.
