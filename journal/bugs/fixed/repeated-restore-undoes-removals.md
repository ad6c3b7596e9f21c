# A repeated `restore-cluster` revived a revoked token

Status: fixed. Rank A.

**Found by** a tester of the archive, a model, on real nodes.

**How it showed.** The verb asked to be run again for one app. A token that had been revoked in between then worked again. Destroyed apps and removed domains came back too.

**Cause.** Whatever was absent from the cluster was taken as not yet restored.

**Fix.** The restore reads the notes that removals leave, and skips what has one.

**Test.** `TestAnArchiveOfTheLastReleaseRestoresAndARepeatUndoesNothing`.

**Cost.** `destroy` reads one more key, in another shard, before it frees the name.
