# `CLOCK_MONOTONIC` can run backwards across a sleep.

Status: open. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** It went back by 0.1 to 1.4 s within 15 sleeps of about 1 s.

**Cause,** from reading. A thread that is frozen inside the vdso has read the machine's clock already, and adds the new offset after the wake. `checkStopped` in
`engine/capture/stop.go` does not wait for threads to leave the vdso.

**Test.** `images/clock_runs_back.py` in `test/known`, expected to fail.
