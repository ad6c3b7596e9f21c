# A drain beside the restart of the new replica cost an app its memory and its volatile cache.

Status: fixed. Rank B.

**Found by** the tester of the core, a model, at `a942fbd6`, as `drain_beside_restart_boots`.

**Cause.** A request waited at the home for the hand-over's copy. The stopping node refused that, which called the hand-over off. The home turned the request away all the same, though it could run the stack again and no other node that could had the images.

**Fix.** Such a request now wakes the stack at home. The drain tries again.

**Cost.** None was seen. A node that is the only holder, and stops just after a hand-over has succeeded, is not covered.

**Test.** `TestARequestThatAFailedHandOverHeldWakesTheStackAtHome` in `internal/lab/sim`.
