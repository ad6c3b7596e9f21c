# A one-shot timer that falls due during a save fires twice.

Status: open. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** The app counted two signals.

**Cause,** from reading. `queryThreads` in `engine/capture/save_threads.go` reads the timers and then the pending signals. A timer that fires between the two is
in both.

**Test.** `images/timer_fires_twice.py` in `test/known`, expected to fail.
