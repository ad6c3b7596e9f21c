# An app can be put to sleep while it rewrites `awake-until`.

Status: fixed. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** With 20 rewrites a second, a stack slept after 5 s and after 19 s.

**Cause.** The shell empties the file first, and `addWishes` in `host/agenda.go` reads an empty file as no hold.

**Fix.** An empty wish file that was changed in the last 10 s holds the stack awake.

**Cost.** None.

**Test.** `TestWishesThatAreHalfWrittenOrFarOff`. The find was `hold_file_rewritten`.
