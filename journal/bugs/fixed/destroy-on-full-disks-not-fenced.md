# If disks commit nothing and the home is cut off in a `destroy`, the app could serve again, and was deleted when the cut healed.

Status: fixed. Rank A.

**Found by** a model, by reading, and then reproduced in the simulation.

**How it showed.** The verb fails, saying that the app is destroyed and its other replicas will follow. Those two confirmed a mark before they did.

**Cause.** Without [its last record](../fixed/destroy-not-fenced.md), `destroy` deletes once a quorum has answered and stands still. The cut must fall between those answers and the deletion.

**Fix.** Such an order now names the end of the best log, and no replica that has passed it obeys. Once a quorum has obeyed, the rest follow. Once a quorum has committed more, a replica that obeyed drops its marker and takes a copy.
The bound is in the marker's name, as a full disk takes only an empty file. The error now says that the outcome is open.

| Other way | Why not |
|---|---|
| Refuse without the record, or spend the node's reserve on it | `destroy` is how full disks are emptied, and the reserve may be spent |
| Delete the home's replica last | The same happens if the first to delete is cut off before it answers |
| Have a quorum promise to stop, before any replica deletes | The same rules, with one more state and round |

**Cost.** One more round. An app that outlives such an order has two copies until the cut heals. A replica of `62b2aab3` ignores the bound.

**Tests.** `TestADestroyWithoutItsRecordDeletesNothingLater`, `TestABoundedDestructionIsTakenBackIfTheOthersGoOn`, `TestABoundedDestructionIsFinishedIfNothingCommits`.
