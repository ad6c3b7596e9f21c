# A site went on answering after its destruction was recorded.

Status: fixed. Rank B.

**Found by** a tester, a model, at `a942fbd6`.

**How it showed.** Its home died between the last seal and the deletion.

**Cause.** Only a claim looked at that seal, and a site needs none.

**Fix.** Serving a site looks too.

**Test.** `TestASiteIsNotServedOnceItsDestructionIsRecorded`.
