# A sleep loses some rarely used state of locks, pipes, sockets, timers and System V objects.

Status: fixed. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** Nine cases: a `flock` held through a mapping; a named pipe's bytes between readers; a Unix client's name; unlisted socket options; a
connection to a `TCP_DEFER_ACCEPT` listener; `si_fd`; a boot-clock timerfd's ticks; and inotify and System V numbers, which are given out again.

**Cause.** Each is state that the save does not record or the restore only approximates, in `engine/fdstate` and `host/link/save.go`.

**Fix.** Eight are kept: the `flock`, the pipe's bytes, the client's name, some twenty more options, `si_fd`, the ticks, and the next inotify and System V numbers. The save learns those by taking one.
An OFD lock that only a mapping holds makes the app stop cleanly, and a deferred connection puts the save off like any that is not accepted.

**Wrong guess.** The first fix refused such a `flock` too, as rare. Every JVM holds one on its file in `/tmp`, which the runtimes' long test showed.

**Cost.** A save of an app that maps a file of `/data` runs the helper once more. A wake uses up as many System V ids as the app had, up to 16,384. Options are still kept by a list.

**Test.** Cases of `TestStateSurvivesSleeps` and `TestUnsupportedStateIsNamed`, `TestTimersCountALongSleep`, `TestAConnectionThatItsListenerDefersPutsOffTheSave` and
`TestOptionsOfASocketThatIsYetToConnectSurvive`. The find was `small_differences`.
