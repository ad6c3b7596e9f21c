# A `MSG_WAITALL` receive that was half-way at a sleep can take a TCP reset for a clean end, if its socket has `SO_RCVLOWAT` or it has just filled one buffer of several.

Status: partly fixed. Rank B10.

**Found by** a tester of the engine's fixes, a model. It came with [our fix for short transfers](bug-interrupted-calls.md): `69705a9` has it, and `5369cf9` does not.

**How it showed.** A `recv` with `MSG_WAITALL` had 5 of 10 bytes at a sleep, and then its peer reset. It rightly returned 5, but the next call returned 0, not `ECONNRESET`.
After a sleep that was called off, a sender's next `write` raised `SIGPIPE` instead, which killed the app.

**Cause.** A call that has moved something leaves the socket's error for the next. The finisher's call had moved nothing, so it took the error, and then had to return the earlier count.

**Fix.** On TCP the finisher first waits in `ppoll`, with the socket's timeout (`engine/capture/transfer_wait.go`). That sees an error and leaves it. The transfer goes on only if it can move a byte or the connection is sound.
The page has a new address, as its code has changed. An image with the earlier page keeps that one too.

**Wrong guesses.**

- A bare `ppoll`. A blocked `write` holds its file, while `ppoll` goes by the number. In a trial another thread reused the number, and the rest went to another connection. So the finisher compares both ports after the wait.
- Returning the error in place of the count. A receiver would lose bytes, and a sender might send some twice.

**What it could harm.** If another thread closes the descriptor during the wait, the call returns its short count. If the number is reused too, it may first wait until that file is ready or a signal comes, which can be for ever.
A timeout can be waited twice, once in each call. Tried and right: each kind of transfer on TCP through freezes and sleeps, IPv6, a half-closed socket, last bytes followed at once by a reset, and moves to and from a node of `69705a9`.
No tester has tried this fix.

**Cost.** 88 more bytes of the thread's stack, and a few system calls for each TCP transfer that a stop cuts.

**Still open.** With `SO_RCVLOWAT` a `ppoll` might wait for more bytes than are to come, so there is none. Nor is there one before the later buffers of a vector. A reset in the moment between the wait and a send is also taken.

**Tests.** `TestAResetOfATransferThatIsHalfWayIsLeftForTheNextCall` and `TestATransferOnTCPIsFinishedAfterEachFreeze`. `images/reset_reads_as_end.py` in `test/known` shows what is left, and is expected to fail.
