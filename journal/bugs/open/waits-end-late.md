# `poll`, `usleep` and `sigtimedwait` can end late after a sleep that was shorter than their timeout.

Status: open. Rank B.

**Found by** [a tester of the clocks](../../runs/breaking-clocks.md), a model. The manual had it as a limit.

**Cause.** Linux does not tell how long they have left. `poll` waits again for the time that it had waited awake, and the other two start over.

**Attempts.** [Two ways to read the time left](../fixed/interrupted-calls.md) failed. The [mark that `poll` now carries](../fixed/poll-changes-register.md) can count the sleeps of the other two, with the time left lent from the top of the stopped thread's stack. In a draft both then ended when due, but for their time awake.
The draft was not kept: it left `usleep` in `restart_syscall`, against `TestAnIgnoredSignalAtTheWakeEndsNoCall`, and had no tester.

**Test.** `TestWaitsThatHideTheirTimeLeftEndWhenTheyAreDue`, which is expected to fail.
