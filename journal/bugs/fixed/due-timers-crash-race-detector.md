# The tests of `internal/store/group` crashed now and then with a segmentation fault

Status: fixed. Rank C11.

**Found by** a developer, a model, in one full run. Seven runs of that package in a search for flakes had not shown it.

**Cause.** It is a bug of Go 1.26, which `internal/lab/sim` already avoids by using one thread. Under `synctest`, a timer that is due as it is made fires at once, in the caller's thread.
All such timers share one context of the race detector, and two at a time corrupt it. Nodes are not affected.

To find who else was exposed, we built the tests with a copy of the runtime that names each caller of that path.

| Package | Such timers in one run |
|---|---|
| `store/group` | About 1,020, all from its scheduler |
| `lab/sim` | 391, on one thread |
| `front/route` | 2 |
| The others that use `synctest` | 0 |

**Fix.** The groups' scheduler starts work that is due already with `go`, which is all that the timer did. The count is then 0, and those tests keep their threads. The tests of `front/route` use one thread under the race detector.

**Test.** `TestWorkThatIsDueAlreadyRunsThoughManyAskAtOnce` crashed 5 times of 5 without the fix.
