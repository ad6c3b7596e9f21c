# `roll` can end with 0 beside an app that its command has broken, if that app is still booting at the last look.

Status: fixed. Rank B.

**Found by** a tester, a model, in 1 of 2 runs with an app that exits 3 s into its boot.

**Cause.** A checkup named only the apps that have failed, and nothing looked again after the last turn. [The recorded run](../../runs/rolls-meet-faults.md) missed it, since it holds the roll until the app has failed.

**Fix.** A checkup names the apps that are starting, and each turn awaits the outcome of those that it saw. It cannot wait until there are none, as a large fleet always has some. There only the last turn waits for the slowest.

**Cost.** A turn lasts as long as the boots that it meets. An app that nobody visits during the roll is still not tried.

**Test.** `TestARollAwaitsTheOutcomeOfABoot`.
