# In the run on 171 machines three stacks never answered after nine machines were destroyed.

Status: closed. Rank C.

It was seen once, with an earlier release; see [fleet-runs](../../runs/fleet-runs.md). Their replicas were not noted, and `recover` did not exist.

**Verdict.** No loss shown. A stack that has lost two replicas rightly answers 503. Losing 9 of 171 machines at random does that to three or more of those 162 stacks in one run of nine,
or in one of 200 by the rate in a sample of that run's apps.

**Runs.** `TestOnlyStacksThatLostTwoReplicasAreSilent` records the placement of 20 stacks on 8 nodes, and destroys two nodes while all are writing. It ran twice.

| Code | Lost two replicas | Silent | Acknowledged batches | Missing after `recover` |
|---|---|---|---|---|
| That of `193cba1` | 4 | Those 4 | 1,323 | 0 |
| `c2f1d99` | 2 | Those 2 | 708 | 0 |

`recover` may lose the last writes, so the test reports those, and demands only what the survivor is known to have had.

The second run also took the quorum of 26 shards of the directory. Its entry had served every stack before. One that has not may need the name's shard, which is a second way to be silent that these runs did not try.
