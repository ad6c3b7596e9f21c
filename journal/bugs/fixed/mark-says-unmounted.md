# `mark` and `fork` could fail with "volume was unmounted", which did not say what became of them.

Status: fixed. Rank C.

**Found by** a tester, a model, at `a942fbd6`. It did not show again in 1,260 marks beside sleeps, moves and pauses, so we made the flush fail in the simulation.

**Cause.** A point begins with a flush of `/data`. If the home lost the stack just then, that error went out as it was, with status 500.

**Fix.** Nothing is proposed by then. The answer is 503, and says that no point was made and to try again. A fork has not begun either.

**Test.** `TestAMarkThatLosesItsVolumeSaysWhatBecameOfIt`.
