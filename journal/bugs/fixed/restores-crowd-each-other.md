# Apps that fitted a disk could not be restored onto one of that size.

Status: fixed. Rank C.

**Found by** a tester, a model, on real nodes. No release had it.

**How it showed.** Eight runs of `restore-cluster` brought back none of eight apps. One by one, all came back.

**Cause.** Eight are restored at once, each with a scratch copy, and a short disk ends them all together.

**Fix.** Those that were refused for room are tried again, one at a time. Reserving room needs each app's size, which the links do not have.

**Cost.** A restore still needs room for a second copy of one app.

**Test.** `TestAppsThatFitADiskAreAllRestoredOntoIt`, with the tag `long`.
