# A wake lowers the register that holds `poll`'s timeout, and inline code goes on using it.

Status: open. Rank B.

**Found by** the memory tester, a model: `memory/poll_changes_register`.

**How it shows.** A loop of polls of 1 s made 14 million in 3 s after a sleep. Calls through a C library cannot tell.

**Cause.** The wake repeats the call with the time left in `RDX`, which a system call must keep. `nanosleep` and `clock_nanosleep` have the same fault, at thaws too: their request is pointed at the remainder.

**Attempt, undone.** In `42b1f17b` the usher made the shortened call, interrupted it, and put the registers back. The thread went on in `restart_syscall`, with a mark in the upper half of the call's number for the next freeze.
`TestRegistersAndSleepsAreKept` then failed once under load, probably because a plain `sleep` ended early, which is the worse bug. That did not repeat in 479 runs with the change or 192 before it, so the cause is not proven.

One gap was seen by reading: a thread that is stopped after the kernel has wound it back, and before it has left the kernel, has the mark in both `RAX` and `ORIG_RAX`. The freeze missed it there, and a wake would give `EINTR`.

**Test.** `TestAWaitKeepsItsRegistersThroughThawsAndSleeps`, which is expected to fail.
