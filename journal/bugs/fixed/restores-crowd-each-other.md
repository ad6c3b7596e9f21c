# Apps that fitted a disk could not be restored onto one of that size.

Status: fixed. Rank C.

**Found by** a tester, a model, on real nodes. No release had it.

**How it showed.** Eight runs of `restore-cluster` brought back none of eight apps. One by one, all came back.

**Cause.** Eight are restored at once, each with a scratch copy, and a short disk ends them all together.

**Fix.** Those that were refused for room are tried again, one at a time. Reserving room needs each app's size, which the links do not have.

**A second cause.** On a fast machine the eighth was still refused, with about 45 MiB missing for each earlier one: a log is cut only once its app has rested. A refusal within 10 s of another app's restore is now tried once more, 10 s later.

**Cost.** A restore still needs room for a second copy of one app.

**Test.** `TestAppsThatFitADiskAreAllRestoredOntoIt`, with the tag `long`.
