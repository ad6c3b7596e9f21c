# After a wake, a large forked worker could answer before its due timers had run.

Status: fixed. Rank B.

**Found by** [a tester of the clocks](../../runs/breaking-clocks.md) as a lead, and reproduced by a developer; both are models. The manual had it as a limit.

**How it showed.** Two forks of 96 MB each had a timer that renews a value. After a paged wake the second gave the expired one, 5 times of 5.

**Cause.** A wake [waited for one such worker](../../design/broad-working-sets.md#one-worker-first). The others started 150 ms later, while requests already came.

**Fix.** No worker is held back. If a copy of each one's working set may not fit the memory limit, all but the first are still left to their faults, and are now waited for too.

**Cost.** That test's wake took 160 to 195 ms against 71 to 117, in five runs each. Ten wakes of Redmine on three busy processors took 496 ms at the median against 459, and at most 1,367 against 1,214; that is one run each.
When holding back was built, it had lowered Redmine's median from 442 ms to 284. Parts that are loaded whole never used it. Near the memory limit, a worker without its pages can now take the waking request.

**Tests.** `TestTheTimersOfLargeWorkersRunBeforeTheFirstRequest`. `TestWorkersWhoseCopiesMayNotFitAreLeftToTheirFaults` replaces the test that a wake waits for one worker only.
