# A one-shot timer that falls due during a save fires twice.

Status: fixed. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** The app counted two signals.

**Cause.** `queryThreads` in `engine/capture/save_threads.go` reads the timers and then the pending signals. A timer that fires between the two is
in both.

**Fix.** The pending signals are read before the timers too. A signal that came in between is left to its timer, if that was saved as about to fire (`engine/capture/timers.go`).

**Wrong guess.** The first fix read everything again when a periodic timer had fired. Under Go's profiler, which has a timer for each thread, that never settled. A tester found the same with 100 processes that each had a timer of 1 s: the app booted at every wake.

**Test.** `TestAProgramSeesWhatItsWakefulTwinSees`, case `one-shot timers`, and `TestPeriodicTimersThatFallDueDuringASaveTickOnce`. The find was `timer_fires_twice`.
