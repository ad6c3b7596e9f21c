# A wake lowered the register that holds `poll`'s timeout, and inline code went on using it.

Status: fixed. Rank B.

**Found by** the memory tester, a model: `memory/poll_changes_register`.

**How it showed.** A loop of polls of 1 s made 14 million in 3 s after a sleep.

**Cause.** The wake repeated the call with the time left in `RDX`, which a system call must keep. `nanosleep` and `clock_nanosleep` had the same fault, at thaws too: their request was pointed at the remainder.

**Fix.** The usher makes the shortened call, interrupts it at once, and puts the registers back. The kernel then has the deadline, and the thread goes on in `restart_syscall`.
The next freeze must know what that stands for, so the upper half of the call's number, which the kernel ignores, names the call and the time that it has slept. A thaw does the same, and so no longer starts a `poll` over.

Leaving the timeout whole was simpler, but a `poll` would then end late by the whole sleep. `RCX` and `R11` are free, but entering the call again overwrites them.

**The first version was undone,** because `TestRegistersAndSleepsAreKept` once saw a `sleep` end early. 479 runs on a busy machine did not repeat that. Under CPU quotas with periods of 2 to 10 ms, it or the test below failed in 5 runs of 232.
Each of the five had saved a thread that the kernel had wound back to its call and then throttled, with the mark in both `RAX` and `ORIG_RAX`. The freeze did not know that state, so the wake made a `restart_syscall` with nothing to restart. Now it does, and 153 such runs passed.

**Cost.** Three more stops at a wake for each thread in such a call. Not measured.

**Tests.** `TestAWaitKeepsItsRegistersThroughThawsAndSleeps`, `TestAMarkedWaitIsKnownAtEachStepOfItsRestart`.
