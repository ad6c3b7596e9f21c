# A move that only evened out load ended a command, a migration, a backup or a restore after 30 s

Status: fixed. Rank C.

**Found by** the core's tester, a model: `rebalance_kills_run.py`. It came with the fix that lets a drain end such work.

**How it showed.** A node joined, and a sleeping app's replica began to move to it. A `run` that started during the copy was killed: "the app's node is stopping or being drained".

**Cause.** Whether the stack slept was asked when the move was planned. The hand-over came a copy later, and evicted whatever it found.

**Fix.** Only a draining node evicts. Any other move copies the images first, while the stack may still wake, and then keeps the stack away only if it has no session, under the lock that starts sessions.
Otherwise it is tried again. After ten minutes the group drops another of its four voters, or an app that never sleeps would keep four for ever.

Undoing the move at once was the simpler rule, but an app that wakes often would have been copied again and again.

**Cost.** A group can have four voters for ten minutes ([at first, even two in one zone](../fixed/four-voters-lose-zone.md)), and a copy can be wasted.

**Tests.** `TestAMoveThatCanWaitGivesWayToAStackThatWakesDuringItsCopy`, and with the tag `long` `TestAnotherReplicaGoesIfAStackStaysInUseOnTheNodeThatWasToLeave`.
