# An orderly stop of a zone can break off an app's requests if one of its replicas is moving within that zone.

Status: fixed. Rank C.

**Found by** a tester, a model, in [the check of `1bb02dc5`](../../runs/promises-at-1bb02dc5.md). It showed once.

**How it showed.** Both nodes of a zone got SIGTERM, and a second later one of them was drained. When that one had stopped too, the busiest app gave 502 to 18 requests and 503 to 15, until the other was back 5 s later. Its home was in another zone.
So `restarts` and `planned` were broken. No write was lost.

**Cause.** From the logs: the drain had made the zone's other node a fourth voter, though that was stopping too. It logged an unfinished copy of the app's image as it went, and after the restart the drained node dropped "a surplus copy".
The home said that its other replicas did not answer. Two of four voters are no quorum. [An earlier fix](../fixed/four-voters-lose-zone.md) left that state for as long as images are copied.

**Fix.** Once its stacks are handed over, a node that stops calls its own moves off and begins no more. It then leaves each group of four voters in which it is one of those that share the most, or in which another voter is down.
Its images and logs go to a voter outside its zone first. The change is conditional on the voters, so of two nodes that stop together only one leaves.

| Option | Verdict |
|---|---|
| The mover drops its successor | The stack may already run there |
| The stop waits for the move | A large copy outlasts any stop, so it needs the fix as well |
| The successor stays a learner until one joint change swaps the two | No four voters at all, also for a crash. But held requests could not go to it before that change. Not built |

**Cost.** Such a stop may take up to 20 s longer, and one that drops the successor wastes its copy.

**Left.** A crash of the zone during a move still takes the quorum. So does a mover in another zone that promotes a stopping node in the moments after that has looked, if the stopping zone then has two voters.

**Test.** `TestAZoneThatStopsAmidAMoveLeavesTheAppItsQuorum` in `test/faults`, once for each of the two nodes. Without the fix the app stayed away in both.
