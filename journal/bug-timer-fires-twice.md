# A one-shot timer that falls due during a save fires twice.

Status: fixed. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** The app counted two signals.

**Cause.** `queryThreads` in `engine/capture/save_threads.go` reads the timers and then the pending signals. A timer that fires between the two is
in both.

**Fix.** The pending signals are read before the timers too. A signal that came in between, from a timer that was saved as running, is left to that timer. If the timer is periodic,
its setting does not tell which came first, so everything is read again (`engine/capture/timers.go`).

**Test.** `TestAProgramSeesWhatItsWakefulTwinSees`, case `one-shot timers`. The find was `timer_fires_twice`.
