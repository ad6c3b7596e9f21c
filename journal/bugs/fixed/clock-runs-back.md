# `CLOCK_MONOTONIC` can run backwards across a sleep.

Status: fixed. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** It went back by 0.1 to 1.4 s within 15 sleeps of about 1 s.

**Cause.** A thread that is frozen inside the vdso has read the machine's clock already, and adds the new offset after the wake. `checkStopped` in
`engine/capture/stop.go` does not wait for threads to leave the vdso.

**Fix.** A freeze lets a thread that has stopped in the vdso run on, and stops it again (`engine/capture/clock.go`). A stop just after the counter is read is
safe, since the vdso's own check then makes it start over. Most stops fall there, so threads that only read the clock settle in a few tries.
Single-stepping was ruled out: a stepped thread is slower than the kernel's updates, and would never leave.

**Cost.** One read of `auxv` for each running thread, and a few milliseconds of freeze for those in the vdso. A signal handler that interrupted the vdso, and is itself frozen, is not seen. Nothing has shown that.

**Test.** `TestTheClockNeverRunsBack`. The find was `clock_runs_back`.
