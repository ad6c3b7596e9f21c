# Under sustained overload the proxy's pool of connections keeps growing

Status: open. Rank C9.

**Found by** the developers, who are models, as known bug 39, in runs of under a minute. See [proxy](proxy.md).

**Cause,** from reading. A request that finds no idle stream to its home dials one. Dials are limited to 16 at once and waiting requests by the lobby, but requests that have been sent are not, and
[the manual](../docs/proxy.md#limits) promises that. So the pool grows towards the number of requests that clients keep open, and shrinks 20 s after they end. That is no leak, but only the node's descriptors bound it.

**Not tried.** A cap on requests in flight would bound it, and would refuse the clients of slow apps and streams with no fault in force. No long run was made to choose one. Idle connections to apps now go after 25 ms.

**Test.** `load/pool_keeps_growing.py` in `test/known`, expected to fail.
