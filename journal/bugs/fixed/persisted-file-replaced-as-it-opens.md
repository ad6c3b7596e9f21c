# With `--overlap`, a deploy could replace a persisted file just as the old version opened it.

Status: fixed. Rank A.

**Found by** a model, by reading.

**How it showed.** It was never seen.

**Cause.** The last look at the file and its rename were two steps.

**Fix.** Files change only while no program has the volume. Such a deploy now stops the current version first, and waits for commands.

**Test.** `TestNoFileChangesWhileAnotherProgramHasTheVolume`.
