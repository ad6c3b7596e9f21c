# An app whose home's disk has filled under it is not booted ahead elsewhere, so its next visitor waits for the boot.

Status: fixed. Rank C.

**Found by** [a tester of maintenance](../../runs/testers-of-maintenance.md), a model.

**How it showed.** The home's replica failed for lack of room, which ended the epoch. With no visitor, the app had no other home two minutes later. A request moves it, with all its rows.

**Cause.** `wouldBoot` leaves an open epoch to its owner while that node is up and votes. The owner's own try fails on its disk.

**Fix.** An owner whose try fails then asks for a wake, as a visitor would, and that search goes on to the other replicas. The app sleeps there when it is idle.

**Test.** `TestAStackWhoseHomesDiskHasFailedIsBootedAhead` simulates a disk that hangs.
