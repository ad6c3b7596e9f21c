# A loopback connection whose far end has closed has other port numbers after a sleep.

Status: partly fixed. Rank B9.

Found at `5369cf9` by the testers of a stack's life cycle and of process images, both models.

**How it showed.** The reader got `ECONNRESET` in place of 400 kB, and in place of 1,000 bytes that had come before a reset. The peer's port 9000 became a
random one.

**Cause.** `host/link/inspect.go` classes such ends as reset, and `describe` in `save.go` keeps no bytes for them. A closed sender's socket has no
descriptor, so the save does not see it. `makeWidow` takes any ports.

**Fix, for the bytes.** Up to 16 KiB that came before a reset are saved, and more force a clean stop. For an end whose peer is not among the saved sockets, the node asks the kernel about that peer.
If it has no owner and still has bytes to send, the save waits as for any passing state. That was `closed_sender_bytes`.

**Still open.** Such a connection comes back on other ports, and one that was closed and then reset ends with `ECONNRESET` after its bytes. Making it on the old ports needs the listener's port while the listener is rebuilt too, and a
clash there makes all three parts boot. We had no time to make that safe.

**Test.** `TestBytesOfASenderThatHasClosedPutOffTheSave` and `TestBytesThatCameBeforeAResetAreKept`. `images/closed_connection_changes.py` in `test/known` is expected to fail.
