# An orderly stop of a zone can break off an app's requests if one of its replicas is moving within that zone.

Status: open. Rank C.

**Found by** a tester, a model, in [the check of `1bb02dc5`](../../runs/promises-at-1bb02dc5.md). It showed once.

**How it showed.** Both nodes of a zone got SIGTERM, and a second later one of them was drained. When that one had stopped too, the busiest app gave 502 to 18 requests and 503 to 15, until the other was back 5 s later. Its home was in another zone.
So `restarts` and `planned` were broken. No write was lost.

**Cause.** From the logs: the drain had made the zone's other node a fourth voter, though that was stopping too. It logged an unfinished copy of the app's image as it went, and after the restart the drained node dropped "a surplus copy".
The home said that its other replicas did not answer. Two of four voters are no quorum. [An earlier fix](../fixed/four-voters-lose-zone.md) left that state for as long as images are copied.

**Not tried.** A stopping node could refuse to become a voter, and a stopping mover could call its moves off.

**Test.** None yet. `tidelab chaos run --nodes 6 --zones 3 --faults zone-restart` has the steps, but does not aim the drain.
