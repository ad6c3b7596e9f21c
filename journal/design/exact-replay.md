# Replaying a seed of the life cycle

Topic: Tests and measurements. Why the simulation overlays Go's runtime instead of passing a scheduler around, and how its time under the race detector was cut.

## The problem

The world releases one event at a time, which fixes the log's runs. The life cycle also has the peer transport, the disk's scheduler, contexts and timers.
One event wakes several of their goroutines, so no two runs of a seed agreed, and a failure in 1 of 250 seeds could not be looked at twice.

## Options

| Way | For | Against |
|---|---|---|
| Pass `group.Scheduler` to every goroutine and wait, and replace the peer transport | It is how the log does it | A ticket at each wait in five packages, and the real transport would leave the test. It cannot reach a select with two ready cases, or the order in which a context cancels its children. Not built |
| **Overlay the runtime** | 18 small edits, and none in the product. New code replays with no care | It follows Go's source. A second build of all packages: 245 s of processor time when nothing is cached |

An edit whose text is not found exactly once fails the build, so a new version of Go cannot quietly spoil replays.

## What had to be fixed

- Selects and `math/rand` draw from the bubble's own dice.
- Timers of one instant fire in the order in which they were armed. With a draw for each, the first run of a process differed from all later ones: `crypto/rand` arms a timer on its first use.
- Maps get a constant seed, not a draw. Caches make maps on first use, so a seed alone would differ from the same seed after others.
- A context's children are keyed by address, so they are cancelled in the order of their birth.
- There is one thread, one queue and no preemption. Garbage is collected only between events.
- Temporary names keep real chance, since runs side by side share `/dev/shm`. The trace leaves them out.
- **A wrong guess:** the first difference between runs was blamed on those names. It was the timer.

An exact run has one order of goroutines, first come first served. So the ordinary build, and the one with the race detector, still run the same seeds with Go's own scheduler.

## What it showed

Of 10,000 seeds (4,000 of `TestPlannedSteps`, 2,000 under faults and 4,000 of `TestLifeCycle`) one failed, and took 16 of its batch with it. Its replay showed the cause at once: the simulation itself had started one node twice.
That batch passed after the fix; the others were not run again. For each of the three, 20 of 20 seeds gave the same digest alone as among the others.

## Time under the race detector

That build has one thread, [or it would crash](../bugs/fixed/due-timers-crash-race-detector.md), and took 4.6 minutes. Fewer or shorter seeds would have weakened it.
`TestMain` now gives each test a process, on a third of the cores, the long ones first. With one for each test it took 148 s on a busy machine, so the three slowest have two: 80 s, with the exact build cached.
