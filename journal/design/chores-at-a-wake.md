# No first request waits for Go's timed collection

Topic: Speed under load. A wake leaves Go a minute until its timed collection, and any app may end a chore before it is frozen.

**Problem.** In four of six runs of `full-storm` at `53947997`, the slowest wake was a Go app that spent 610 to 833 ms in its due timers, and read most of its heap. A study, by a model, traced it with `gctrace`.
Go wants to collect after 120 s, but an idle program looks only once a minute. So a collection is overdue for a third of its idle life, and the wake's first stir starts it. That showed in all 17 wakes at ages of 124 to 165 s.
We had taken it as enough that [the time asleep does not count](time-asleep.md).

| Change | A lone first request to 1 GB, before, in ms | After |
|---|---|---|
| Each wake caps the age of the last collection at a minute: a heap of bytes | 381, 386, 485 | 56, 69, 105 |
| … of objects | 415, 616, 790 | 68, 101, 134 |
| The freeze waits up to 3 s for the app's threads to rest: put to sleep while collecting, 5 wakes | 407 to 940 | 56 to 95 |

In three pairs of a storm whose Go apps were all overdue, 12 of 12 Go wakes collected before, and none after. The slowest of them fell from 597, 561 and 894 ms to 356, 282 and 207. These figures are the study's.

**Cost.** The collection still comes, 64 s after the wake, and a heap that grows is collected as ever. An app that never rests takes 3 s longer to fall asleep. A sleep that holds requests does not wait, and a request calls the wait off.

**Left.** Node collects 8 s after a wake if it was saved within 45 s of its boot. [A rest](after-a-boot.md) now cures that, unless its idle time is shorter. Java's young collections paused up to 250 ms, and Ruby's minor ones up to 466.

**Tests.** `TestAWakeLeavesGoAMinuteUntilItCollects` and `TestAwaitRestOutlastsAChore`.
