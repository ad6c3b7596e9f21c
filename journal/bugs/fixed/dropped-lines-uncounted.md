# Log lines that are dropped just before a sleep are not counted.

Status: fixed. Rank C11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** 42 of 8,000 lines were neither kept nor reported.

**Cause.** `host/applog` writes the count with the next line, and `Close` forgets it.

**Fix.** `Close` writes the count.

**Cost.** None.

**Test.** `TestLinesThatWereDroppedLastAreCounted`. The find was `dropped_lines_uncounted`.
