# A drain beside a node that is away for seconds leaves apps with two replicas in one zone, and does not say so.

Status: fixed. Rank C.

**Found by** a tester, a model, in [the check of `1bb02dc5`](../../runs/promises-at-1bb02dc5.md). It showed once.

**How it showed.** Three zones had two nodes each. One node was drained while its zone's other was paused for 10 s, and then restarted. Ten replicas went to other zones, and the drain succeeded.
Ten seconds later one of those zones lost power. Repair had not yet separated two of the apps, which answered 503 until that zone was back: for 21 and 14 s. No write was lost.

**Cause.** From the logs: separate zones are [only a preference](../../../docs/cluster.md#placement), so a drain takes any node that is up. `stacks_in_one_zone` counts such apps, but nobody is told to look at it after a drain.

By reading there were two ways: the paused node was listed as down, or it failed one call and was passed over for a minute.

**Fix.** A drain that would crowd a zone or a machine waits for a better node that is down, until that is given up after `--repair-after`, and its progress names the node. It waited as long for a fellow voter already.
A better node that is listed as up but silent is tried eight times, over about 45 s, so that a cut link does not hold the drain for ever.

**Not chosen.** To crowd first and end the drain once the replicas are apart again copies twice, and is exposed meanwhile.

**Left.** A drain of a zone's last node, or of its last with room, still crowds the others, and only `stacks_in_one_zone` says so.

**Test.** `TestADrainWaitsForTheOtherNodeOfItsZone` in `internal/cluster`.
