# `recover` brought back a destroyed app.

Status: fixed. Rank B.

**Found by** a tester, a model, at `4dda90e5`.

**How it showed.** One node was away during `destroy`, and the other two left the cluster before it returned. `recover --all` took its replica for the last copy, and gave it the name.

**Cause.** Only the members kept markers of the destruction, and a drain moves none. The directory's note was not read. It could not be trusted either: destroying a restored copy wrote [the same note for its origin](live-app-archived-as-destroyed.md), which may be alive.

**Fix.** The two notes now differ. `recover` neither lists nor revives a stack that has given up its name. Repair deletes such a replica once no quorum of its members can return, so it holds up no drain.

**Limits.** The directory has no note of what `62b2aab3` destroyed, and keeps 256 for a name. A recovered shard may have lost its last.

**Test.** `TestAReplicaThatMissedADestructionIsNotRecovered` in `internal/cluster`.
