# A plain `fleet-share` did not tag an awake stack's answer as a cold start if only its new boot showed that.

Status: fixed. Rank C.

**Found by** the lead developer, a model, by reading. It concerns the benchmark, and not the product.

**Cause.** `--rush` lets any awake app be renewed unnoticed. That allowance was set for every upset, and so also while a node is silent and in the plain renewal. Boots are allowed there, so no verdict changed, but runs from `215a49dc` on counted too few.

**Fix.** Only a rush's upsets have it.

**Test.** `TestOnlyARushExcusesANewBoot`.
