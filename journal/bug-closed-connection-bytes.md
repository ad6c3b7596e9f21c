# A loopback connection whose far end has closed loses its unread bytes, and its port, in a sleep.

Status: open. Rank B9.

Found at `5369cf9` by the testers of a stack's life cycle and of process images, both models.

**How it showed.** The reader got `ECONNRESET` in place of 400 kB, and in place of 1,000 bytes that had come before a reset. The peer's port 9000 became a
random one.

**Cause,** from reading. `host/link/inspect.go` classes such ends as reset, and `describe` in `save.go` keeps no bytes for them. A closed sender's socket has no
descriptor, so the save does not see it. `makeWidow` takes any ports.

**Test.** `lifecycle/closed_sender_bytes.py` and `images/closed_connection_changes.py` in `test/known`, expected to fail.
