# An app that connects to its own listener on a port above 32767 can boot at its wake, with an empty cache.

Status: fixed. Rank C6.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** With a listener on 50051, the wake failed with "address already in use" and all three parts booted.

**Cause.** `makePair` in `host/link/rebuild.go` assumes that the lower port is the server's. One failed pair makes `openNetwork` drop the whole
table.

**Fix.** Only one temporary listener exists at a time, so it no longer matters which end is taken for the server.

**Cost.** A few more system calls when connections to two servers alternate.

**Test.** `TestAListenersPortMayLieAmongThoseOfItsClients`. The find was `high_port_listener`.
