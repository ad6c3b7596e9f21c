# A sleep or a survey makes an `epoll_wait` with a timeout fail with `EINTR`.

Status: closed. Rank B9.

Noted by the developers, and reproduced at `5369cf9` by the tester of process images; all are models. It is known bug 13.

**How it showed.** A `write` of 200,000 bytes returned 65,536. `epoll_wait` can fail with no signal.

**Cause.** Stopping a thread ends its system call, and the kernel restarts only some calls. See [review](../../runs/review.md).

**Fix, for transfers.** A thread that a stop has cut short in `write`, `writev`, `send`, `sendmsg`, `sendfile` or a `MSG_WAITALL` read is sent through a few instructions that move the rest,
and return the whole count (`engine/capture/transfer.go`). They are the process's own memory, and their state is on the thread's stack, so thaws, images and earlier releases all keep them.
`connect` and `io_getevents` are repeated like other calls. The cost is one page in a process that has needed it. The fix brought two rarer bugs: [lost destructors](../fixed/finisher-stops-unwinding.md) and [a lost reset](../fixed/finisher-takes-reset.md).

**What that left.** `epoll_wait` with a timeout fails with `EINTR`, as it does after any stop, and so does a relative `FUTEX_WAIT`. The kernel does not tell the time left. [A few rare transfers](../fixed/short-transfers.md) can still come back short.

| Attempt | Result |
|---|---|
| Repeat the whole timeout | Every timer of an event loop would be late, while every event loop that we know handles the error |
| Return 0 | It says that the time is up when it is not |
| Take the time waited from `se.exec_start` in `/proc/TID/sched` | Right to 2 ms for a quiet thread, but only when read against the same processor: their clocks were up to 17 s apart. After an event that another thread took first it gave 1.0 s for 3.0, so timers would be late with no error |
| Find the deadline in `/proc/timer_list` | It names no thread, and its addresses are hashed |
| Compare `/proc/timer_list` before and after the stop | Considered, not built. Other timers go meanwhile, and it would send every event loop through the finisher |
| Refuse the sleep | Every Node app with a timer would boot at each wake |

**Closed.** Transfers are [no longer stopped](../../design/stopping-outside-transfers.md), and the finisher is gone. `epoll_wait` gives the same `EINTR` after `SIGSTOP` and `SIGCONT`, as signal(7) says.
A relative `FUTEX_WAIT` goes on after those, but futex(2) lets any wait end early, and so its callers check again. It now returns 0, as such a wake does, and not `EINTR`.

**Test.** `TestAWaitEndsAsItDoesAfterSIGSTOPAndSIGCONT`, against a twin that is never traced.
