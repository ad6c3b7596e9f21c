# A node of an earlier release that was drained while cut off, and returns to an upgraded cluster with no restart, can remove a domain that its app goes on serving

Status: partly fixed. Rank B.

**Found by** a tester, a model, beside [three other ways](../fixed/hint-reaches-old-app.md) for a hint to reach a domain's old app.

**How it showed.** Two replicas of five upgraded nodes were cut off. A node of `193cba1` joined the other side, and `domains remove` went through it. The cut side served 7 of 7 removed domains.

**Cause.** Stacks list their domains once every listed node is at level 5, and the level could fall again. An earlier release removes a domain without telling the stack.

**Fix.** From then on such a node cannot join, or start after it was retired, until it is upgraded. Refusing only its removals was no cure: it can be the shard's replica itself.

**What remains,** by reading. A node that was retired while cut off, and never stopped, comes back by gossip and passes neither check. So does one that starts just as the last other is upgraded. A removal through it leaves the app's list as it was.
A request then reaches that app only through a node whose copy of the shard has missed the removal too.

**Test.** `TestAnEarlierReleaseStaysOutOnceAllAreUpgraded`. None shows what remains.
