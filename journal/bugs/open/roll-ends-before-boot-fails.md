# `roll` can end with 0 beside an app that its command has broken, if that app is still booting at the last look.

Status: open. Rank B.

**Found by** a tester, a model, in 1 of 2 runs with an app that exits 3 s into its boot.

**Cause.** A checkup names only the apps that have failed, and nothing looks again after the last turn. [The recorded run](../../runs/rolls-meet-faults.md) missed it, since it holds the roll until the app has failed.

**A way out** is for a checkup to name the boots in progress, and for the roll to await the outcome of those that it saw. It cannot wait until there are none, as a large fleet always has some. That was not tried.

**Test.** `TestARollAwaitsTheOutcomeOfABootAtItsEnd`, which is expected to fail.
