# Drains that succeeded, or repairs in a row, could leave no replica with an app's code.

Status: fixed. Rank A9.

Found at `5369cf9` by the tester of the cluster, a model (`cluster/drain_loses_release.py`, a race).

**How it showed.** Three nodes were replaced over a slow link, each stopped when its drain returned. The app answered 503 for ever: "release files not found".

**Cause.** A new replica fetched its releases' files in the background, and counted as whole without them.

**Fix.** The node that plans a change first has the newcomer store the files of every kept release (`Hooks.Supply`), in drains, rebalancing and repair alike. A leaving node does so again
just before it is dropped, as a deploy may have come between. A deploy reaches a majority, and no change now lowers the number of holders. `recover` supplies its second copy too.
Files that the planning node can get from no replica are skipped with a warning, or lost code would keep the data at two copies.

**Cost.** Repair of a lost replica starts only after the releases are copied.

**Tests.** `TestAReplicaStaysUntilItsSuccessorIsSuppliedAndTheDrainSaysSo`, `TestALostReplicasSuccessorIsSuppliedBeforeItVotes`.
