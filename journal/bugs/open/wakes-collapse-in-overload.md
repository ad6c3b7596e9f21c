# When wakes keep coming faster than a node's processors can serve them, it answers only a third of what it could.

Status: open. Rank C.

**Found by** the developers, who are models, with [`tidelab bench goodput`](../../runs/goodput.md). The others are refused, and no request failed or booted. It took up to 18 s to be normal again.

**Cause.** The door counts the disk and not the processors. A wake is claimed before it queues for its restore, that queue serves the oldest first, and a slot is given on after a second. So most wakes end after their visitors were refused, and must then be saved.

**Tried.** [Holding wakes ahead of their claims](../../runs/goodput.md#holding-wakes-ahead-of-their-claims) ends most of that waste, and doubled the goodput at twice the capacity. It gained nothing clear at five times, and was taken out.

**Test.** `TestAStarvedNodeStillWakesForVisitorsWhoHaveBeenRefused`, on a model of the node, is expected to fail.
