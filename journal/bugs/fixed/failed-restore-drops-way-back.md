# A restore that failed dropped the way back from the last one, and every mark.

Status: fixed. Rank A.

**Found by** a tester, a model, at `70255fe7`: `failed_restore_drops_way_back.py`.

**How it showed.** The wrong backup replaced more data than `--disk`. A second restore refused a cut file with "nothing was changed", and the points with that data were gone.

**Cause.** Only the newest `before restore` was outside the history's room, and a restore makes its point before it reads its input.

**Fix.** The points of the last two restores are outside the room. So are earlier ones, up to the one with which they fill another `--disk`. A failed restore's point takes next to nothing.

**Not chosen.** Forgetting a failed restore's point would miss a crash, and a restore that is run again.

**Cost.** An app may keep one more restore's point and one more `--disk`. With over two such points, a full history is summed twice.

**Tests.** `TestTheWaysBackFromRestoresHaveABoundedRoomOfTheirOwn`, and `TestFailedRestoresLeaveTheLastWayBack` with the tag `long`.
