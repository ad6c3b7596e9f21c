# A sleep can cut short a `MSG_WAITALL` receive that takes control messages in a few rare cases, such as into more than 16 buffers.

Status: partly fixed. Rank B9.

Noted by the developers, who are models, when they [finished the common transfers](bug-interrupted-calls.md).

**How it showed.** A `recvmsg` that waited for 10 bytes returned 5. A `sendmmsg` of 60 packets returned when its socket was full. No byte is lost, and the count is true.
A `recvmmsg` returned early, and the kernel left its interruption on the socket as an error for the next call.

**Cause.** Stopping a thread ends its call with what has been moved.

**Fix.** The finisher moves the rest of these too.

| Call | How |
|---|---|
| `sendmmsg`, `recvmmsg` | It counts messages where it otherwise counts bytes. A last message that was cut is finished first, in a frame of its own, and gets its whole length |
| `recvmmsg` | The node takes the interruption off the socket. A timeout goes on from what was left at the last message |
| `recvmsg` with control messages | The kernel overwrites the buffer's size as the call ends, so the freeze reads it before it interrupts the thread. The rest is one call with that buffer |

**A wrong guess.** We first received the rest in two calls, as for other vectors. Descriptors end a call, so one that came in the cut piece left the later pieces empty.

**What it could harm.** A batch that had ended by an error just as it was stopped: a message to send is tried once more, and a receiver does not hear of that error. The counts stay true.
With `SO_PASSCRED`, a receive ends where the writer changes. If that is just at the stop it now goes on, and names the later writer: the kernel gives an interrupted call no credentials to compare.
Every frame is 8 bytes longer, and a receive's up to 256 more, which a goroutine's stack has to spare. The other transfers were rerun against their twins, and UDP and TCP were tried on a node.

**Cost.** A freeze reads one more file in `/proc` for each thread: about 23 µs on a busy 32-vCPU guest.

**Still open.** These keep their short count:

- A receive with control messages and more than 16 buffers left, or one that is a message of a `recvmmsg`.
- One whose thread was running when the freeze looked, since its size is then unknown.
- Any transfer in a process with a seccomp filter of its own, which may forbid the finisher's calls. Such a process is never saved.

A save cannot see beforehand whether such a call has moved anything, so refusing would make every app that idles in one boot.

**Tests.** `TestAProgramSeesWhatItsWakefulTwinSees`, cases `sendmmsg`, `recvmmsg` and `packets`, and `TestAReceiveThatIsHalfWayKeepsItsRoomForControlMessages`. `images/short_transfer.py` in `test/known` is expected to fail.
