# A restore or a deploy went on in silence when the point before it failed.

Status: fixed. Rank C.

**Found by** a tester, a model, by reading.

**How it showed.** Only in the simulation: a restore began with no point to undo it.

**Cause.** Every error but a short disk was left for the verb to meet again, which it need not, as when an old point cannot be read.

**Fix.** A restore waits for its point, and is refused if that fails. A deploy may be the cure, so it says why there is none and goes on. A short disk still only warns.

**Test.** `TestAVerbTellsWhyThereIsNoPointBeforeIt`.
