# If a TCP peer resets a blocking transfer that was half-way at a sleep, the program can find the connection closed instead of reset.

Status: open. Rank B10.

**Found by** a tester of the engine's fixes, a model. It came with [our fix for short transfers](bug-interrupted-calls.md): `69705a9` has it, and `5369cf9` does not.

**How it shows.** A `recv` with `MSG_WAITALL` has 5 of 10 bytes at the sleep, and after the wake its peer resets. It rightly returns 5, but the next call returns 0, not `ECONNRESET`.
By reading, a sender's next call gets `EPIPE` and `SIGPIPE` one call early. No byte is lost, and every count is true.

**Cause.** A call that has moved something leaves the socket's error for the next. The finisher's call has moved nothing, so it takes the error, and then has to return the earlier count.
If a byte moves between the wake and the reset, the error stays.

**No fix was built.** These were considered:

| Way | Why not |
|---|---|
| Put the error back | No socket option sets it |
| Return the error instead of the count | The program would lose bytes that it has received |
| Wait in `ppoll` first, which sees an error and leaves it | It might work. It must copy the socket's timeouts, and if another thread closes the descriptor meanwhile, the rest could go to the next file with that number |

**Why the finisher stays.** Without it every such transfer comes back short, reset or not.

**Test.** `images/reset_reads_as_end.py` in `test/known` is expected to fail.
