# If a TCP peer resets a blocking transfer that was half-way at a sleep, the next read finds a clean end instead of the reset, and the next write raises `SIGPIPE`.

Status: fixed. Rank B10.

**Found by** a tester of the engine's fixes, a model. It came with [our fix for short transfers](../fixed/interrupted-calls.md): `69705a9` has it, and `5369cf9` does not.

**How it shows.** A `recv` with `MSG_WAITALL` has 5 of 10 bytes at the sleep, and after the wake its peer resets. It rightly returns 5, but the next call returns 0, not `ECONNRESET`.
A sender's next `write` gets `EPIPE` in place of `ECONNRESET`, and `SIGPIPE` kills a program that has left that signal alone, as writing to a peer that has closed would. A sleep that is called off does the same. Every count is true.

**Cause.** A call that has moved something leaves the socket's error for the next. The finisher's call has moved nothing, so it takes the error, and then has to return the earlier count.
If a byte moves between the wake and the reset, the error stays.

**Three ways were weighed,** and the last was built and taken out:

| Way | Why not |
|---|---|
| Put the error back | No socket option sets it |
| Return the error instead of the count | A receiver would lose bytes, and a sender might send some twice |
| Wait in `ppoll` first, which sees an error and leaves it | A blocked `write` holds its file, while `ppoll` goes by the number. When another thread reused that number, the rest went to another connection, which is worse. A spare descriptor would cure that, but the program could see it, and the socket's timeouts would have to be copied too |

`fdd74ff` waited in `ppoll`, and compared the socket's ports afterwards. It kept the reset. But a tester, a model, had an app shut down and close such connections and accept new ones: 13 of 20 readers hung for good, on the reused numbers.
A `sendall` whose socket another thread closed sent 208,330 of 8,000,000 bytes, and its peer saw a clean end. Both are worse than the bug.

**Why the finisher stayed at first.** Without it every such transfer comes back short, reset or not.

**Fix.** The finisher is deleted, and [no thread is stopped inside a transfer](../../design/stopping-outside-transfers.md).

**Tests.** `TestNoThreadIsStoppedInsideATransfer`.
