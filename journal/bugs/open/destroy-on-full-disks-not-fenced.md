# If disks commit nothing and the home is cut off in a `destroy`, the app can serve again, and is deleted when the cut heals.

Status: open. Rank A.

**Found by** a model, by reading, and then reproduced in the simulation.

**How it showed.** The verb fails, saying that the app is destroyed and its other replicas will follow. Those two confirmed a mark before they did.

**Cause.** Without [its last record](../fixed/destroy-not-fenced.md), `destroy` deletes once a quorum has answered and stands still. The cut must fall between those answers and the deletion.

**Not attempted in code.** These ways were weighed:

| Way | Why not |
|---|---|
| Refuse without the record | `destroy` is how full disks are emptied |
| Delete the home's replica last | The same happens if the first to delete is cut off before it answers |
| Have a quorum promise to stop, before any replica deletes | It would work. It needs a new state of a replica, kept in the node's reserve, and a way to take a minority's promise back |

**Test.** `TestADestroyWithoutItsRecordDeletesNothingLater` in `internal/lab/sim`, expected to fail.
