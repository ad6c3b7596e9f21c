# A revoked token could come back, by a late copy of its creation or with a recovered shard.

Status: fixed. Rank B3.

Known bugs 18 and 21, noted by the developers, and reproduced at `5369cf9` by the tester of the cluster's tools; all are models
(`cluster/known18_late_repeat.py`, `cluster/known21_revoked_token.py`).

**How it showed.** A link dropped packets during `tokens create`, so the request was also sent another way. The shard took 300 changes and the revocation, and then the
first copy arrived. Separately, the only survivor of a shard had been down during a revocation.

**Cause.** A shard knows a repeat by its last 256 verdicts, and the condition "the key is absent" is true again after a delete. Names and domains were open to the same.
A recovery cannot know which changes it lacks.

**Fix.** A write whose condition can recur first reads how far the shard's log is, and carries an index 128 later at which it expires. The leader proposes nothing that has expired.
The check is made before the log, so replicas of different versions still reach the same verdicts; remembering more verdicts would have split them.
Leaving a tombstone for each token was the first plan, but it covers neither names nor domains.

The recovery of a shard deletes its tokens, and logs their names.

**Cost.** One more round trip to create a key. A creation fails, and can be repeated, if its shard takes 128 other changes meanwhile. After a recovery tokens must be made again.
The other 128 verdicts are a margin for proposals that are not on the leader's disk yet, and no proof.

**Tests.** `TestALateCopyOfAWriteDoesNotBringItsKeyBack`, `TestASalvagedShardKeepsNoToken`.
