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

## What the simulation covers

`go test ./internal/lab/sim` runs the production code on a simulated clock, network and disk. Each seed is 30 s of faults: lost,
repeated, late and reordered messages, one-way partitions, pauses, kills, power loss of one node or all, slow, full and failing
disks, and logs damaged after a kill or a power loss. Then all heals, a write must succeed within a minute, and the group must go silent with equal replicas.

| Test | Production code | Checks |
|---|---|---|
| `TestLog` | The groups, with replicas moving, growing and shrinking | No acknowledged record is lost or moved, no refused one appears, no read is stale |
| `TestDirectory` | Also a directory shard and its request handler | The same, for racing conditional writes that are repeated on other replicas |
| `TestLedger` | Also the ledger, its ordered writer and the volume's store | The same, for owners that seize a stack from each other |
| `TestLifeCycle` | Also the stack manager and the peer transport, with fake parts | The same; no image runs twice, and the cache never goes back |
| `TestPlannedSteps`, `TestPlannedStepsUnderFaults` | Also deploys, commands, moves, drains, renewals and short memory, for 3 minutes | The same; nothing runs on a node that has handed over, and calls end in time. With no fault the cache is kept, no request is broken off, and each visit gets its grace |
| `TestRecovery`, `TestRecoveryOfALifeCycle` | The ledger and the life cycle, with two voters destroyed and `recover` ordered under further faults | The same, except for writes that the survivor had not stored |
| `TestForks` | The groups, with a disk that goes back in time | The members agree again, and each acknowledged record is served or kept. In the other tests, no node reports a fork |
| `TestAnExactBuild` | | Seeds of the life cycle replay. The tests fail without the log's sync, the epoch check, the gate, the spending of images, the comparison of histories, the bearing of a stall, or any of three guards of a hand-over |
