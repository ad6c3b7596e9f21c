# A drain beside a node that is away for seconds leaves apps with two replicas in one zone, and does not say so.

Status: open. Rank C.

**Found by** a tester, a model, in [the check of `1bb02dc5`](../../runs/promises-at-1bb02dc5.md). It showed once.

**How it showed.** Three zones had two nodes each. One node was drained while its zone's other was paused for 10 s, and then restarted. Ten replicas went to other zones, and the drain succeeded.
Ten seconds later one of those zones lost power. Repair had not yet separated two of the apps, which answered 503 until that zone was back: for 21 and 14 s. No write was lost.

**Cause.** From the logs: separate zones are [only a preference](../../../docs/cluster.md#placement), so a drain takes any node that is up. `stacks_in_one_zone` counts such apps, but nobody is told to look at it after a drain.

**Not tried.** A drain could wait a little for a node that has only just gone, or end only once its replicas are as separate as they were.

**Test.** None yet. The checker reports the outage under `takeover`, since it takes a zone to hold one replica of a stack.
