# A limited token could raise a fork's limits to its parent's ceiling.

Status: fixed. Rank C.

**Found by** the tester of the operator's tools, a model, at `004b184f`. `62b2aab3` has it too.

**How it showed.** The token forked an app of 8 GiB, lowered the fork to 1 GiB, and raised it to 8 again.

**Cause.** A fork's first release was given the parent's ceiling.

**Fix.** If a limited token makes the fork, it inherits only what is below the defaults. It still begins with the point's limits, as the manual says: under lower ones its data might not fit.

**Test.** `TestAForkLeavesItsOwnCeilingAndNotItsParents`.
