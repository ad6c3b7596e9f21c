# Log lines that are dropped just before a sleep are not counted.

Status: open. Rank C11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** 42 of 8,000 lines were neither kept nor reported.

**Cause,** from reading. `host/applog` writes the count with the next line, and `Close` forgets it.

**Test.** `jobs/dropped_lines_uncounted.py` in `test/known`, expected to fail.
