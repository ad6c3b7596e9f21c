# Three tests were loosened, and may hide failures.

Status: open. Rank C11.

From the developers' own runs and reading; they are models. It is known bug 47.

**How it showed.** `wakeOn` in `test/faults/pause_test.go` retries for 2 minutes, `wakesToForget` went from 1 to 12, and `TestKillAllNodes` went from three
rounds to one.

**Cause,** from reading. The changes are in `b6a7a4f` and `9aa91d5`. The first followed a failure.

**Test.** No script in `test/known` shows it.
