# A thread that had pinned itself to one processor just before a sleep could wake with all of them.

Status: fixed. Rank C.

**Found by** a developer, a model: `TestManyRestoresRunBesideOtherChildren` failed 4 of 24 runs on busy cores. `53947997` has the same code.

**Cause.** A freeze confines each thread for a moment, and afterwards widens any task that may have been made in that moment. It knew those by their start time, which counts in ticks of 10 ms. So it also took a thread that had begun in the same tick, before the freeze.

**Fix.** It lists the tasks as the freeze begins, and leaves those alone.

**Test.** That one: it failed 2 of 16 runs before, and none of 80 after.
