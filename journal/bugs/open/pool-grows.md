# Requests that clients keep open to an app that answers none pile up until they take 40% of the node's memory or half of its file descriptors

Status: partly fixed. Rank C9.

**Found by** the developers, who are models, as known bug 39, in runs of under a minute. See [proxy](../../design/proxy.md).

**Cause.** A request that finds no idle stream to its home dials one. Dials and waiting requests were limited, but not those that had been sent. So the pool grew with the requests that clients kept open.

**How it showed.** On nodes with 4,096 descriptors, 1,500 unanswered requests used all of the home's, and another app there got only 503.

**Fix.** Open requests may take two thirds of the node's descriptors, and one app four fifths of what the others leave. In the same run the other app was answered throughout.

With the packaged unit that bound was 280,000 requests for one app, and 5,000 were measured to take 195 MB on the home and 265 MB on the entry. So open requests, at 64 KiB each, may also take only half of the node's memory.
That could harm an app with over 6,500 streams for each GiB of a node; such a node was near its end anyway.

Idle connections of clients and ports towards a home are now counted by app too: see [overload](../../design/overload.md).

**What remains.** The bound stays high. A low one would refuse long polls: from outside, a thousand of those look just like an app that has hung.
`load/pool_keeps_growing.py` in `test/known` wants a bound under a thousand, and is expected to fail.

**Tests.** `TestAnAppThatAnswersNothingLeavesDescriptorsForTheNodeAndItsNeighbours`, `TestAnAppThatAnswersNothingLeavesMemoryForTheNode` and `TestTheAppWithMostIdleConnectionsLosesThemAndItsNeighbourKeepsItsOwn`.
