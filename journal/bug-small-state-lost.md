# A sleep loses some rarely used state of locks, pipes, sockets, timers and System V objects.

Status: open. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** Nine cases: a `flock` held through a mapping; a named pipe's bytes between readers; a Unix client's name; unlisted socket options; a
connection to a `TCP_DEFER_ACCEPT` listener; `si_fd`; a boot-clock timerfd's ticks; and inotify and System V numbers, which are given out again.

**Cause,** from reading. Each is state that the save does not record or the restore only approximates, in `engine/fdstate` and `host/link/save.go`.

**Test.** `images/small_differences.py` in `test/known`, expected to fail.
