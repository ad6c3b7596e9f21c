# A removed node that came back could delete the release that its fork was going to need.

Status: fixed. Rank B.

**Found by** the tester of the fixes to membership, a model, by reading `84117483`.

**Cause.** Its old replica becomes a fork only after `recover`. Until then nothing named its releases, so they went after an hour.

**Fix.** The sweep also reads the replicas in `groups.discarded`. One that is damaged is passed over, and any other error stops the collection.

**Cost.** Those releases stay until the operator deletes that folder.

**Test.** `TestARemovedNodeKeepsTheReleaseThatItsForkWillNeed` in `test/ops`, with the tag `long`.
