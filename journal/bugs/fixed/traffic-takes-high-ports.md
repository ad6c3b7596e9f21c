# After heavy traffic, a new version could not listen on a port above 32767

Status: fixed. Rank C. It was never released.

**Found by** a tester of the clients and connectors, a model.

**How it showed.** After 30,000 `POST`s in 20 s, the deploy of a version that also listens on 50052 failed with `EADDRINUSE`, in 3 runs of 4.

**Cause.** Since [an earlier fix](../fixed/shared-app-connections.md) most requests dial, and the node closes first. Its sockets then hold most of the stack's even ports for a minute, in `TIME_WAIT`.

**Fix.** The node's sockets have `SO_REUSEADDR`, so they bar no listener that sets it too, as the common runtimes and servers do. One that does not is barred by any closed connection, on any machine.

**What it could harm.** The option is set after a probe's `bind`, so two of the node's sockets never get one address.

**Test.** `TestAClosedDialLeavesItsPortToAListener`.
