# A loopback connection whose far end had closed lost bytes and its port numbers over a sleep.

Status: fixed. Rank B9.

Found at `5369cf9` by the testers of a stack's life cycle and of process images, both models.

**How it showed.** The reader got `ECONNRESET` in place of 400 kB, and in place of 1,000 bytes that had come before a reset. The peer's port 9000 became a
random one.

**Cause.** `host/link/inspect.go` classes such ends as reset, and `describe` in `save.go` keeps no bytes for them. A closed sender's socket has no
descriptor, so the save does not see it. `makeWidow` takes any ports.

**Fix, for the bytes.** Up to 16 KiB that came before a reset are saved, and more force a clean stop. For an end whose peer is not among the saved sockets, the node asks the kernel about that peer.
If it has no owner and still has bytes to send, the save waits as for any passing state. That was `closed_sender_bytes`.

**Fix, for the rest.** A connection whose peer has closed is made between its old addresses, before the listeners are. Only if the node holds the peer's port does it get others.
One that was closed and then reset gets its FIN again, so its reader finds the end of file. A connection that has ended for good has no peer to name, and its own port is new.

**Test.** `TestBytesOfASenderThatHasClosedPutOffTheSave`, `TestBytesThatCameBeforeAResetAreKept`, `TestAConnectionWhosePeerHasClosedKeepsItsAddresses` and
`TestAResetEndsAConnectionAsItWouldHave`. The other find was `closed_connection_changes`.
