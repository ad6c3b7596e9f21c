# On a short disk, a shorter `--history` freed nothing for a day.

Status: fixed. Rank C.

**Found by** a tester, a model, as a lead. No release had it.

**How it showed.** The manual's remedy left every mark in place.

**Cause.** Outlived points went only with a new point, which such a disk refuses, or a day late.

**Fix.** They also go when the new point is refused.

**Test.** `TestAShorterHistoryFreesMarksOnAShortDisk`. A first one, on a real disk, passed without the fix too.
