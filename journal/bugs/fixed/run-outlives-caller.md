# A `tidewell run` command that passes its output to the app never ends, and the stack cannot sleep.

Status: fixed. Rank C4.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** It hung after the command had exited, and still counted as open after Ctrl-C.

**Cause.** `outputPipe.close` waited without limit for an end of file, which the app's copy of the descriptor withheld.

**Fix.** Once the sandbox's own processes are gone, all that they wrote is in the pipe. The node takes that much, and closes its end. A grace period would have lost output on a slow node, or never ended beside a chatty holder.

**Cost.** What the app writes to that descriptor afterwards fails with `EPIPE`.

**Test.** `TestOutputEndsThoughAnotherProcessHoldsThePipe` in `internal/host`. The script is `lifecycle/run_outlives_caller.py`.
