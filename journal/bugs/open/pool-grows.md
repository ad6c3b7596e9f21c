# Requests that clients keep open to an app that answers none pile up for over a minute, or until they take 40% of the node's memory or half of its file descriptors.

Status: partly fixed. Rank C.

**Found by** the developers, who are models, as known bug 39, in runs of under a minute. See [proxy](../../design/proxy.md).

**Cause.** A request that finds no idle stream to its home dials one. Dials and waiting requests were limited, but not those that had been sent. So the pool grew with the requests that clients kept open.

**How it showed.** On nodes with 4,096 descriptors, 1,500 unanswered requests used all of the home's, and another app there got only 503.

**Fix.** Open requests may take two thirds of the node's descriptors, and one app four fifths of what the others leave. In the same run the other app was answered throughout.

With the packaged unit that bound was 280,000 requests for one app, and 5,000 were measured to take 195 MB on the home and 265 MB on the entry. So open requests, at 64 KiB each, may also take only half of the node's memory.
That could harm an app with over 6,500 streams for each GiB of a node; such a node was near its end anyway.

Idle connections of clients and ports towards a home are now counted by app too: see [overload](../../design/overload.md).

**The pile stops after a minute.** That bound is high, and a low one would refuse long polls: from outside, a thousand of those look just like an app that has hung. But polls end, and the common proxies cut
one after a minute. So once 1,000 requests have waited a minute in which the app answered nothing at all, it gets one more a second, and the rest get 503. Any answer ends that.
At 50 requests a second the pile stops at 4,000. A faster flood still meets the bounds above first, and an app that hangs on one route and answers others is bounded only by them.

**What remains.** A script wanted the pile to level off under 750 requests and within 15 s: the home's descriptors were 301, 1,012 and 1,588.
Any app whose polls last 20 s does what its app does, so passing it means refusing those. The bug was once closed on that ground, and reopened by a second reader, a model. The stop after a minute has only a unit test.

**Tests.** `TestAnAppThatAnswersNothingGetsATrickleAndLongPollsAreLeftAlone`, `TestAnAppThatAnswersNothingLeavesDescriptorsForTheNodeAndItsNeighbours`, `TestAnAppThatAnswersNothingLeavesMemoryForTheNode` and `TestTheAppWithMostIdleConnectionsLosesThemAndItsNeighbourKeepsItsOwn`.

`pool_keeps_growing.py` is expected to fail.
