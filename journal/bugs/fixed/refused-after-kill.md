# Connections to PostgreSQL are refused for some milliseconds after it is killed.

Status: fixed. Rank C9.

Noted by the developers, and reproduced at `5369cf9` by the tester of a stack's life cycle; all are models. It is known bug 38.

**How it showed.** They should be held until it is back. It showed at the first kill.

**Cause.** `watch` in `host/stop.go` diverts the port only after the listener has closed.

**Fix.** The node holds a copy of each server's listening socket (`link/listener.go`), so the port outlives the server. It then diverts the port, and passes the callers that have queued on to the next boot.
A faster `watch` could only have narrowed the gap. Redis had the same one.

That test then failed once in a full run: the next Redis found its port in use. By reading, a child that the node had forked, and that had not yet started its program, still had the copy.
So the listener is now stopped, and not only closed (`TestADeadServersPortIsFreeThoughAForkOfTheNodeHasItsListener`).

**Cost.** A look through the server's descriptors at each boot and wake.

**Test.** `TestConnectionsWaitThoughTheNodeHasNotSeenTheServerDie`. The find was `known_38_refused_after_kill`.
