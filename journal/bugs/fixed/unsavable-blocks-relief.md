# A node that is short of memory puts nothing to sleep if its idlest stack cannot be saved.

Status: fixed. Rank C.

**Found by** a reviewer, a model, by reading.

**Cause.** It picked the same stack every 500 ms, and waited for it without limit.

**Fix.** A stack that fails to sleep, or takes over 10 s, is passed over for 30 s. Marking it as kept awake would have left it out until its next request.

**Test.** `TestAStackThatCannotBeSavedDoesNotBlockTheReliefOfMemory`.
