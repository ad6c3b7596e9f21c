# An app can be put to sleep while it rewrites `awake-until`.

Status: open. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** With 20 rewrites a second, a stack slept after 5 s and after 19 s.

**Cause,** from reading. The shell empties the file first, and `addWishes` in `host/agenda.go` reads an empty file as no hold.

**Test.** `jobs/hold_file_rewritten.py` in `test/known`, expected to fail.
