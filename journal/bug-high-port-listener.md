# An app that connects to its own listener on a port above 32767 can boot at its wake, with an empty cache.

Status: open. Rank C6.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** With a listener on 50051, the wake failed with "address already in use" and all three parts booted.

**Cause,** from reading. `makePair` in `host/link/rebuild.go` assumes that the lower port is the server's. One failed pair makes `openNetwork` drop the whole
table.

**Test.** `lifecycle/high_port_listener.py` in `test/known`, expected to fail.
