# A sleep can cut short a few rare blocking calls that are half-way: a `MSG_WAITALL` `recvmsg` that takes control messages, `recvmmsg`, and `sendmmsg` on a stream.

Status: fixed. Rank B9.

Noted by the developers, who are models, when they [finished the common transfers](../fixed/interrupted-calls.md).

**How it showed.** A `recvmsg` that waited for 10 bytes returned 5. A `sendmmsg` of 60 packets returned when its socket was full. No byte is lost, and the count is true. The other two are from reading.

**Cause.** Stopping a thread ends its call with what has been moved.

**Fix, for `sendmmsg` on sockets that keep messages whole.** The finisher sends the rest, and counts messages where it otherwise counts bytes. It could harm a call that had ended by an error just
as it was stopped: that message is tried once more, and the count is still true.

**What that left.** By the time of the stop the kernel has overwritten the size of the control buffer, and going on without one would drop descriptors. On a stream, the last message's count would have to be added up
in the program's memory. `recvmmsg` leaves its interruption on the socket as an error. A transfer in a process with a seccomp filter of its own is not finished either, as the filter may forbid the finisher's page.
A save cannot see beforehand whether such a call has moved anything, so refusing would make every app that idles in one boot.

**An attempt, undone** (`9841ada`). The finisher moved the rest of all three: it counted messages, the node took the interruption off the socket, and a freeze read the size of the control buffer beforehand,
for about 23 µs a thread on a busy 32-vCPU guest. Receiving the rest in two calls failed first, as a descriptor ends a call; one call with up to 16 buffers passed our tests.
A tester, a model, then showed that it was worse than a short count:

| After the wake | With the attempt | Without it |
|---|---|---|
| A handler with `SA_RESTART` runs in a `recvmmsg` that has a packet | The call waits on | It has returned the packet |
| That call's time is up, and a second packet comes | It waits on | It has returned the first |
| An ICMP error comes | Nobody hears of it | The next call fails with it |
| A TCP peer resets | [The reset reads as a clean end](../fixed/finisher-takes-reset.md) | The next call fails with it |

A busy stream still gave short messages in the middle of a batch, about 200 in 150 sleeps against 693 without it.
A thread in those calls also [could not be unwound](../fixed/finisher-stops-unwinding.md). A short count is true and loses nothing, so we took the whole change out.

**The whole fix.** The finisher is deleted, and [no thread is stopped inside a transfer](../../design/stopping-outside-transfers.md).

**Tests.** `TestNoThreadIsStoppedInsideATransfer`, `TestABatchOfPacketsIsSentWhole` and `TestFreezesCutNoCallOfABusyProgramAndLeaveItsProcessors`.
