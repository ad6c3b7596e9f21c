# A wake restarts a profiling timer that the app had stopped, and its signal kills the app.

Status: fixed. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** The app zeroed only `it_value` of `ITIMER_PROF`. After the wake it died of `SIGPROF`, and the request got 502.

**Cause.** `startTimers` in `engine/capture/build_process.go` takes an interval with no time left for a running timer, which is true only of
`ITIMER_REAL`.

**Fix.** Only `ITIMER_REAL` is read that way.

**Test.** `TestAProgramSeesWhatItsWakefulTwinSees`, case `stopped timers`. The find was `stopped_timer_kills`.
