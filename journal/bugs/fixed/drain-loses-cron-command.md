# A cron line's command that fell due in a drain was claimed, and never ran.

Status: fixed. Rank B.

**Found by** a tester, a model.

**Cause.** The claim came in as a request, which a stack that is being vacated still admits. The command needed a second visit, which was held until the stack had left.

**Fix.** The command's visit comes before the claim. A stack that is being vacated claims no such time, since the command would get only the rest of the drain's 30 s. The replicas ask again, and the next home runs it.

**Cost.** It is late by the rest of the drain, and so are the paths of the same minute.

**Test:** `TestACommandThatFallsDueInADrainRunsOnce` in `internal/lab/sim`.
