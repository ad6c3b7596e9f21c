# What an app sent on an upgraded connection as it was stopped was cut by a reset

Status: fixed. Rank B. It was never released.

**Found by** a tester of the proxy's fixes, a model: `clients2/goodbye_is_cut.py`.

**How it showed.** On `SIGTERM` an app sent 300 KB and ended the connection. A client that read 800 KB/s got at most 128,000 bytes.

**Causes.**

- [An earlier fix](../fixed/cut-response-looks-whole.md) took every end during a stop for a failure. That suits a body which only a close ends, but not a protocol that frames its own messages.
- At a failure `duplex.Splice` reset both sides at once. That dropped what it had written and the kernel had not sent, and what had come and was not yet read.

**Fix.**

- During a stop, the end of an upgraded connection is an end, unless the app has been killed for its memory or for running out of time (`host/dialled.go`).
- When a read fails, `Splice` waits until the other side has acknowledged all that was written, and only then resets it.
- When a write to the server fails ([later, to either side](../fixed/last-words-lost.md)), the server is still read to its end. The kernel reports a reset only once, so one that a write has met is remembered for the read (`duplex/side.go`).

**What no proxy can keep.** An app that closes outright while its client still sends makes its own kernel drop what is unsent. Of 500,000 bytes, a client with
no proxy got as few as 65,536, and never all in 45 tries. Through a node the least was 0 before this fix, and is 65,536 now.

**Cost.** A side that has stopped reading learns of the other's failure up to a minute later. An app that simply dies of `SIGTERM` ends its upgraded connections cleanly, as with no proxy.

**Tests.** `TestAnAppMayEndAnUpgradedConnectionUntilItsStopIsOverdue`, `TestWhatCameBeforeAFailureIsDeliveredBeforeTheReset`, `TestAResetThatAWriteMeetsLosesNothingAndStaysAReset`.
