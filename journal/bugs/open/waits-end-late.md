# `poll`, `usleep` and `sigtimedwait` can end late after a sleep that was shorter than their timeout.

Status: open. Rank B.

**Found by** [a tester of the clocks](../../runs/breaking-clocks.md), a model. The manual had it as a limit.

**Cause.** Linux does not tell how long they have left. `poll` waits again for the time that it had waited awake, and the other two start over.

**Attempts.** [Two ways to read the time left](../fixed/interrupted-calls.md) failed. The [mark that `poll` now carries](../fixed/poll-changes-register.md) could count `usleep`'s sleeps too, which was not attempted.

**Test.** `TestWaitsThatHideTheirTimeLeftEndWhenTheyAreDue`, which is expected to fail.
