# The long tests, run in parts after `3390b2de`

Topic: Tests and measurements. Of about 120 long tests, 89 passed, three of them once they were mended. The others were not run to their end, so `make test-long` has still never passed whole.

They ran three at a time on three cores of a shared machine, at a load of 45 to 110, at several commits between `b84bc3af` and `2a00dc7c`. Tests that were added later are not counted.

| Test that failed | Cause |
|---|---|
| `TestAnAppWhosePointsAFullDiskTookIsBehindInTheArchive` | Outdated. It left 80 MiB free, and automatic points now go only under 32. With 30 its assertions hold unchanged |
| `TestARealUpgradeMeetsTheOtherVerbs` | Two steps were outdated, and a third showed [a bug](../bugs/fixed/move-bounces-off-home-without-postgres.md) |
| `TestEachQueueRunsItsJobsOnceThroughPlannedSteps` | It counted one BullMQ job as begun twice. See below |

**The job that began twice.** The test keeps the log's lines in a set, and the last line of a reading has no line end. So a start that had been last in one reading was there twice.
That fits a first job that a forced sleep froze, and may also explain an earlier failure that we had put down to the worker's signal handler. It is not proven, since the test printed no lines. It now does.
We tried to repeat a real double run with ten apps, 228 jobs and a forced sleep each, and saw none. The mended test then passed: 200 jobs each of BullMQ, Sidekiq, pg-boss, RQ and Celery ran once, through a sleep, a deploy, a crawler and a drain.

**Not run to their end:** all of `test/chaos`, `test/bench`, `test/compat`, `test/seeding` and `test/known`, and `TestAYearOfDoubleFaults`.
`TestEveryVerbCanBeCutAtEachStepAndRepeated` was stopped after 233 cuts, and `TestHundredCycles` in its twelfth runtime. Neither had failed. No fuzzer was run.
