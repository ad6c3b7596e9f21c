# An eviction can seal an image that a deploy has just run.

Status: fixed. Rank A.

**Found by** a reviewer, a model, by reading. It was never seen on real nodes.

**Cause.** A sleep that finds no instance seals the earlier images. An eviction does so with a visit still inside, which could start an instance on them meanwhile.

**Fix.** `instanceFor` waits until that sleep is over, and fails if it has sealed. Waiting, unlike refusing at once, lets a request go on to the next home.

**The ledger does not judge it.** A seal may rightly name a spent image: one that the claim spent and that never ran, or whose claim was withdrawn. The log cannot tell those from one that ran, and the state forgets what it has spent. A check would need a new field, and a verdict that depends on the format level.

**Test.** `TestNothingStartsBesideTheSealOfAnEpochThatRanNothing`. It shows the instance starting, not the image running twice, which takes a stall between two statements.
