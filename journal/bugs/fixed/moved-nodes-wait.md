# Two nodes that moved to new machines together waited for each other for ever

Status: fixed. Rank C1. It was never released.

**Found by** the tester of the core, a model.

**Cause.** [A copied folder needs every neighbour](../fixed/unseen-rollback.md). Each of the two knew only the other's old address, and a node announces its new one only once it has been vouched for.

**Fix.** The others hear the new address with the first call. They now pass it on in their greetings, in an optional field.

**Kept on purpose.** The same tester found that a cluster of one, restarted with seeds that do not exist yet, waits for one of them. Its disk cannot be told from [a snapshot of when it was alone](../fixed/old-disk-picks-witnesses.md),
and the wait ends when a second node starts.

**Test.** `TestNodesThatMoveTogetherFindEachOtherThroughASeed`.
