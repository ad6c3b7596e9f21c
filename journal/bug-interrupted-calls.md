# A sleep or a survey makes an `epoll_wait` with a timeout fail with `EINTR`.

Status: partly fixed. Rank B9.

Noted by the developers, and reproduced at `5369cf9` by the tester of process images; all are models. It is known bug 13.

**How it showed.** A `write` of 200,000 bytes returned 65,536. `epoll_wait` can fail with no signal.

**Cause.** Stopping a thread ends its system call, and the kernel restarts only some calls. See [review](review.md).

**Fix, for transfers.** A thread that a stop has cut short in `write`, `writev`, `send`, `sendmsg`, `sendfile` or a `MSG_WAITALL` read is sent through a few instructions that move the rest,
and return the whole count (`engine/capture/transfer.go`). They are the process's own memory, and their state is on the thread's stack, so thaws, images and earlier releases all keep them.
`connect` and `io_getevents` are repeated like other calls. The cost is one page in a process that has needed it.

**Still open.** `epoll_wait` with a timeout fails with `EINTR`, as it does after any stop, and so does a relative `FUTEX_WAIT`. The kernel does not tell the time left. Repeating the whole timeout
would make every timer of an event loop late, while every event loop that we know handles the error. `sendmmsg`, and a `MSG_WAITALL` `recvmsg` that takes control messages, can still come back short,
as can any transfer in a process with a seccomp filter of its own.

**Test.** `TestAProgramSeesWhatItsWakefulTwinSees`, with a case for each call. The find was `known13_short_write`. `images/timed_epoll_interrupted.py` in `test/known` is expected to fail.
