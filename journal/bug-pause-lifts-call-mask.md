# When the node paused an app, a signal that only the mask of an `epoll_pwait` blocked ran its handler; and at a wake an ignored signal could end such a call.

Status: fixed. Rank B10.

**Found by** a tester of the engine's fixes, a model, when a script's control failed. `5369cf9` has the first half too.

**How it showed.** A few seconds after a boot, with no sleep, the handler of a pending `SIGALRM` ran once. `ppoll`, `pselect` and `sigsuspend` did the same.

**Cause.** The node pauses an idle app that has just booted, for a survey. A thread that is stopped leaves its call, and so has its ordinary mask until the kernel repeats the call.
A wake avoided that by leading the thread into its call, which is the way that [lets an ignored signal end it](bug-ignored-signal-interrupts.md).

**Fix.** At a stop, ptrace tells the thread's mask and `/proc` the call's. If the call blocks more, the thread is left blocking both, and repeats the call from the
[finisher's page](bug-interrupted-calls.md), which then gives it its own mask back (`engine/capture/call_mask.go`). No moment is left in which the signal is open, and nothing has to stay traced.
That state is in the thread's mask and on its stack, so an image keeps it too.

**A wrong guess.** The wake still led such a thread in, since a mask from `sigfillset` names `SIGKILL` and a thread's never does.

**What it could harm.** Only a call whose mask blocks more than its thread's is touched, which leaves out the usual use, of opening a signal for the wait. Until such a call returns, a backtrace of its thread
stops at that page, so `pthread_cancel` would run C's cleanup handlers there but no C++ destructors. A handler that ends the call finds the wider mask in its context.
A process with a seccomp filter of its own gets no page; it is neither saved nor surveyed, but the freeze that finds that out still opens its mask.

**Cost.** One page in such a process, and a read of `/proc` at a freeze for each thread in one of these calls.

**Tests.** `TestASignalThatACallBlocksWaitsForItsEnd` and `TestHandlersRunInTheOrderThatACallsMaskGives`.
