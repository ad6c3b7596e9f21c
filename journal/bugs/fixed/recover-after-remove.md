# `recover` through another node, straight after `remove`, said that the removed nodes must be removed.

Status: fixed. Rank C.

**Found by** the core's tester, a model, in 2 of 3 recoveries. A script of a developer, also a model, showed it in 4 of 5 runs. It worked a moment later.

**Cause.** `remove` returned once its own node knew. Gossip holds a second piece of news back for 100 ms, which is longer than the next verb takes to start.

**Fix.** `remove` tells every node that is up before it returns. One that is silent, or of an earlier release, hears of it by gossip as before.

**What it could harm, and cost.** One call to each node, 64 at a time. Beside a silent node that is still listed as up, or in a large fleet, `remove` takes up to 3 s longer for each name. It does not fail for that.

**Test.** `TestEveryNodeKnowsOfARemovalWhenItReturns`.
