# A node that was paused for 20 s in the middle of a sleep killed the part that it was saving.

Status: fixed. Rank C.

**Found by** the core's tester, a model, once in a long run. A developer, also a model, repeated it by pausing the node while Redis ran the save's queries. A pause of 5 s did no harm.

**How it showed.** Nobody took the stack over, so the home kept it. As the node went on, Redis died with status 137. The app lived, gave one 500, and then had an empty cache.

**Cause.** A save or survey has each stopped thread run a few system calls. If they do not answer in 20 s they cannot be put back, and are killed. The clock ran on through the pause.

**Fix.** The 20 s are the sum of the delays between the node's polls, so a pause counts for 2 ms at most.

**What it could harm.** A thread that really hangs is killed later: the limit holds for each of a query's five or six waits, and a starved node polls more slowly. A request that waits for such a save still ends the stack after 20 s by the clock.

**Left as it is.** Other limits that run through a pause, such as a clean stop's or a rebuild's. A pause is a fault, after which a part may boot.

**Test.** `TestAPauseOfTheNodeDuringAQueryKillsNothing`.
