# When the node pauses an app, a signal that only the mask of an `epoll_pwait` blocks runs its handler; and at a wake an ignored signal can end such a call.

Status: open. Rank B10.

**Found by** a tester of the engine's fixes, a model, when a script's control failed. `5369cf9` has the first half too.

**How it shows.** A few seconds after a boot, with no sleep, the handler of a pending `SIGALRM` runs once. It does not while a request is open, nor outside Tidewell.

**Cause.** Not traced. The node pauses an idle app that has just booted, for a survey. A thread that is stopped leaves its call, and so has its ordinary mask until the kernel repeats the call.

**The wake's half** is known from reading. A wake keeps such a mask by leading the thread back into its call, which is the way that [lets an ignored signal end it](bug-ignored-signal-interrupts.md).

**No fix was tried** for a pause. The same way might serve, at the same price.

**Test.** `images/pause_lifts_call_mask.py` in `test/known` shows the first half, and is expected to fail.
