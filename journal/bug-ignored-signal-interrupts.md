# A signal that an app ignores, such as `SIGCHLD`, can end its `epoll_wait` or cut its write short if it comes around a sleep.

Status: open. Rank B9.

Found by a tester of the engine's fixes, a model. It came with [a fix](bug-signal-at-wake.md); `5369cf9` had only the short write.

**How it showed.** 14 calls failed with `EINTR` in 80 sleeps, and one write was short, in a program with no handler.

**Cause,** from reading. The kernel queues ignored signals for a traced thread, and `engine/capture/usher.go` lets them end the call.

**Test.** `images/ignored_signal.py` in `test/known`, expected to fail.
