# When the node pauses an app, a signal that only the mask of an `epoll_pwait`, `ppoll`, `pselect` or `sigsuspend` blocks runs its handler; and at a wake an ignored signal can end such an `epoll_pwait`.

Status: closed. Rank B10.

**Found by** a tester of the engine's fixes, a model, when a script's control failed. `5369cf9` has the first half too.

**How it shows.** A few seconds after a boot, with no sleep, the handler of a pending `SIGALRM` runs once. It does not while a request is open, nor outside Tidewell. `ppoll`, `pselect` and `sigsuspend` do the same.

**Cause.** The node pauses an idle app that has just booted, for a survey. A thread that is stopped leaves its call, and so has its ordinary mask until the kernel repeats the call.

**The wake's half** is known from reading. A wake keeps such a mask by leading the thread back into its call, which is the way that [lets an ignored signal end it](../fixed/ignored-signal-interrupts.md).

**An attempt, undone** (`9841ada`). At a stop, ptrace tells the thread's mask and `/proc` the call's. A thread whose call blocked more was left blocking both, and repeated the call from the
[finisher's page](../fixed/interrupted-calls.md), which then gave it its own mask back. That cured both halves.

But [no unwinder gets past that page](../fixed/finisher-stops-unwinding.md), and the survey after a boot put a thread there for as long as it waited. A tester, a model, ended four C++ threads that held a `lock_guard`:
with `pthread_cancel`, or `pthread_exit` from a handler, none released its lock, and an exception from a handler aborted the program. We had noted the lost destructors as a possible harm, and judged them too lightly.
A deadlock or a crash is worse than a handler that runs early, so we took the change out. `TestAThreadInACallWithItsOwnMaskCanBeUnwoundAfterAWake` fails with it.

**Not tried.** A thaw could lead `ppoll`, `pselect` and `sigsuspend` into their own call as a wake does, with no page. Or a thread could use the page only while such a signal is pending, which makes both bugs rare and cures neither.

**Closed.** `SIGSTOP` and `SIGCONT` run the same handler in all four calls, and end an `epoll_pwait` with no signal at all. A program that minds would also break under Ctrl-Z.

**Test.** `TestAWaitEndsAsItDoesAfterSIGSTOPAndSIGCONT`, against a twin that is never traced.
