# A command for a half-made or half-destroyed app said that the node does not hold the stack, and to try again.

Status: fixed. Rank C.

**Found by** a model that read the table of cut verbs, which accepted that answer.

**How it showed.** After a crash in a first deploy, a fork or a `destroy`, no number of tries helped. A read of a half-destroyed app was told to deploy it again.

**Cause.** Only reads had the missing log explained, and nothing told a deleted log from one that was never made.

**Fix.** Each call but `destroy` gets a 404 that says which it is, and what finishes it. The table now takes only the answers that fit the verb that was cut.

**Test.** `TestEveryVerbCanBeCutAtEachStepAndRepeated`, with the tag `long`.
