# A `tidewell run` command that passes its output to the app never ends, and the stack cannot sleep.

Status: open. Rank C4.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** It hung after the command had exited, and still counted as open after Ctrl-C.

**Cause,** from reading. `outputPipe.close` in `host/output.go` waits without limit for an end of file, which the app's copy of the descriptor withholds.

**Test.** `lifecycle/run_outlives_caller.py` in `test/known`, expected to fail.
