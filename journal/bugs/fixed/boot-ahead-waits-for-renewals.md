# After a crash, boots ahead of visitors wait until the node's renewals have ended.

Status: fixed. Rank C.

**Found by** a review, by a model, at `3674944e`.

**Cause.** One loop did both in turn, and a round of renewals can take hours. A visitor who came meanwhile waited for the boot.

**Fix.** While renewals run, the boots get rounds of their own. A loop that always ran would have doubled an idle node's reading of its stacks.

**Test.** `TestABootAheadWaitsForNoRenewal`, with the tag `long`.
