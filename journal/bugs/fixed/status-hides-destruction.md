# `status` showed nothing amiss for an app whose destruction was recorded and not finished.

Status: fixed. Rank C.

**Found by** the tester of the core, a model, by reading `a942fbd6`.

**Cause.** Only a claim looked at that record.

**Fix.** The app is shown as failing, with what finishes the destruction.

**Test.** `TestASiteIsNotServedOnceItsDestructionIsRecorded` in `internal/lab/sim`.
