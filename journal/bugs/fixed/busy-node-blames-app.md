# An app whose wake a busy node had refused was shown as `failing`, also through its next sleep.

Status: fixed. Rank C.

**Found by** the developers, who are models, in [a lasting overload](../../runs/goodput.md): a few stacks in each run stayed `failing` until their next visitor.

**Cause.** Any start that failed became the part's failure, and the seal kept that. One that found no turn says nothing of the app.

**Fix.** Such a part is marked as turned away, which `status` and the seal leave out. A scheduled call that it missed is still tried again, and an earlier failure still shows.

**Test.** `TestAWakeThatABusyNodeRefusesIsNotTheAppsFailure`, which covers the mark and not `status`.
