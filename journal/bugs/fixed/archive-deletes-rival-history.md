# A stack that went back made the archive hide its newer data, and delete it a day later

Status: fixed. Rank A.

**Found by** a model that reviewed the design.

**How it showed.** After `recover` from a replica that lagged, or a start from an old disk, only the archive had the later writes. From the next point on no verb could reach them.

**Cause.** Every chain with a higher number counted as the successor of all lower ones.

**Fix.** A link lists the chains that it is proven to descend from, and only those are deleted. A restore names the others, and `--point` restores one.

**Test.** `TestOnlyAChainThatTheNewestDescendsFromIsDeleted`, `TestTheArchiveFollowsANodeThatGoesOnFromAnOldDisk`.

**Cost.** A chain whose descent cannot be proven stays until it is deleted by hand.
