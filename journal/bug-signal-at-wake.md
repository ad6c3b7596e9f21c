# A signal that arrives as an app wakes does not end the `pause()` that it waits in.

Status: open. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** The handler ran and the call went on waiting: always for a timer that had fallen due, and in 4 of 160 workers for a signal from the waking
request.

**Cause,** from reading. `restartSystemCall` in `engine/capture/registers.go` rewinds to the call, allowing only for signals that were pending at the save. A
later one is handled before the call starts again.

**Test.** `images/signal_at_wake_hangs.py` in `test/known`, expected to fail.
