# The files of old releases that only points keep counted against no room

Status: fixed. Rank C.

**Found by** [the tester of points](../../runs/breaking-points.md#by-reading-only), a model, by reading.

**How it showed.** With a room of 128 MiB, points alone kept 256 MiB of releases.

**Cause.** A deploy's room counts the last 10 releases, and the history's counted only volumes.

**Fix.** `Machine.Fit` adds the files that a point's release has and no recent one does, as the home has them.

**Cost.** Such points reach the app's own bound sooner.

**Test.** `TestReleasesThatOnlyPointsKeepCountAgainstTheRoom`.
