# Two loosened checks, found by a second reading

Topic: Tests and measurements. Verdicts on the changes to tests, checkers and product code that followed the runs on a slow machine.

A model that wrote none of the changes read them, from `ab82834d` to `ce700cc6`. It ran only the tests of its own two mends, `006348c2` and `e227f980`, which [another model has read](#the-mends-and-the-last-fix-read-by-another-model).

## Looser, and mended

**A freeze had a minute, where it had 2 s** (`e6330a71`). The 2 s are back, but count only tenths of a second with under 2% of pressure and steal together. The minute stays as the outer bound.
So on a calm machine the limit is the old one. On a busy one, or a kernel without pressure figures, a freeze of 2 to 60 s still passes.
Taking the stalled time off was rejected: pressure is a mean over the cores, and read only 58% at a load of 218. So was counting the tracer's polls, which go on while a tracee starves.

**An upload could hide a late wake** (`b950ba8c`). Taking a slow request's own time off is right, since that follows the wake. But an upload goes on during it, so a wake of 2 s under an upload of 3 s counted as one of 0 s, and widened the p99's allowance.
An upload now counts only if it was late, by the client's clock or by a restore in `Server-Timing`, and is left out of the figures. Two new cases fail without that.

## The other tests

| Change | Verdict |
|---|---|
| `b93472cf`: scripts of known bugs | Stricter. Nine passed with either verdict. Five now need one; four, and a new one, skip if their bug does not show. The two changed workloads must now show their bugs. Lost: no script times a wake with large shared memory |
| `784cd0ab`: timers | Accepted. Stricter while saves and wakes take under 1 s. If they take over 2 s, an uncounted sleep can pass |
| `784cd0ab`: `system_v` | Accepted. A segment that never goes still fails, after a minute |
| `-parallel` in the Makefile, `f3049069`, `5ca85920`: fewer tests at once | No test's own load, limit or seed changed. Lost: the chance load of neighbours, which has found faults |
| `a0ed67ce`: `WaitDelay` | Accepted. It bounds only the wait for a verb's pipes |
| `91288557`: model tests on tmpfs | As strict: they lose no power |
| `d3cc86bd`, `1f904467`, `e8022cbb`: buffers, parallel tests | The same cases. Grown memory is cleared, and the shared filler is checked |
| `5dd0c040`: `FuzzDetect` | Accepted. No disk holds the paths that it leaves out |
| `e8aef2a8`, `25f2d2d2`, `cbde7c4d` | Stricter: a route is back, a skip has gone, forks are added |
| `60eb8ae9`: a packet behind a reset | Stricter about the error and the packet. **Not as strict** about memory: the old script wants it kept with the reset unread, which [a decision](../bugs/fixed/reset-socket-fails-save.md) gave up |
| `lab/machine/cpu.go`, `lab/replay`, `b1e0137c` | A loop moved, an argument and a method were added. No check changed |

## Product code

No loss, wrong answer, data race or hang was found. The main suspicions were:

| Change | Why it holds |
|---|---|
| `94063878`: a refusal is remembered | It is about nodes' addresses, not domains. It can only refuse, for a second, and each handshake still checks the node |
| `74330146`: logs are read into pooled buffers | The decoder copies entries, and each user of the pool resets its buffer |
| `112ede70`: a node listens first | Nothing is written to its folder before the lock, and a failed listen is tried again after it |
| `8795535d`, `226f7a0d`: shards' jobs | Only the loop touches the shared map, and each job is planned afresh at its turn |
| `dd70d391`: a release's mounts | Each copy is closed once, as its cell leaves |
| `2a699d0e`: namesakes in the archive | A damaged link's date cannot overrule the roster |
| `00c13ee3`: a site is told without the log's lock | The step that it skips changes no release |
| `9be03a9e`: an earlier nudge | It only starts an election |
| `ed96372d`, `2353a8d5`: longer waits | Both are bounded: 28 s for a partial listing, where it was 7, and 5 s for an abandoned freeze, where it was 0.15 |
| `18d469cd`: a recovery pings its partner | Only the choice changes. But a slow partner gives way to one that is not pinged, and no test covers it |

## The mends and the last fix, read by another model

| Change | Verdict |
|---|---|
| `006348c2`: calm time | Accepted. It is never laxer than the minute, and a node still has a plain 2 s. But it seldom bites in `make test`: during that, 2 of 200 tenths of a second were calm. So it is **not as strict** as the 2 s before `e6330a71`, unless a package runs alone |
| `e227f980`: uploads | Accepted: stricter. Its two cases fail on the old rule, and its pattern matches real headers. An upload that is late only by a hand-over or a claim is still not seen, but no longer counts as prompt |
| `6534fd4c`: a relay's bytes | No fault found. A direction has one piece and never reads ahead, each call changes queue and piece under the lock, and the three stages are joined oldest first. A piece that a failed write leaves can only make a save busy |
| Its two tests, in place of `relayed_reply_boots.py` | Stricter about the bytes, and they passed three times with `-race`. Lost: neither has a real node or Redis. The deleted script was run once on the fix, and was right |

## Older changes that had no verdict by name

Two more models, which wrote none of them, compared `193cba1` with `fc207068`. They only read, and mostly the changed lines. Nothing below was mended. [Other replaced tests](replaced-tests.md) were read earlier.

| Gone | Stands in | Verdict |
|---|---|---|
| `TestACallComesAgainOnlyToAnAppThatInsistsOnHTTPS` | `TestACallCountsOnlyIfItsRedirectsEndAtAnAnswer` | As strict, for the new rule |
| `TestACallIsHeldOnlyIfItsRangeReachesIntoASpan` | `TestACallIsRefusedOnlyIfItsRangeReachesIntoASpan` | As strict |
| `TestACommitSyncsTwiceAndAWakeNotAtAll` | `TestASmallCommitSyncsOnceAndAWakeNotAtAll` | As strict, for the new design |
| `TestASnapshotIsCaughtThoughItsWitnessIsDown` | `TestASnapshotStartsWhileItsWitnessIsDown` | Only renamed. That rollback stays [a stated limit](../bugs/fixed/unseen-rollback.md) |
| `TestOnlyTheBugOrAMissedRacePasses` | `TestEachScriptPassesWithOnlyOneVerdict` | Stricter |
| `TestADamagedBlockDoesNotComeOffTheShelf` | `TestDamageIsNeverAWrongPage` | The shelf has gone |
| `TestLazilyFreedMemoryDoesNotPileUpWhereItCouldSwap` | `TestLazilyFreedMemoryDoesNotPileUpOverSleeps` | Its mechanism has gone. No machine with swap was tried |
| `TestManyFaultsInAPartReadThatPartAndInstallLittleOfIt` | `TestManyFaultsInAPartInstallThatPartAndNoMore` | **Looser:** 233 faults, where it allowed 175 reads |
| `TestPacketsBehindAResetSurviveSleeps` | `TestPacketsBehindAResetSurviveSleepsOnceItIsRead` | **Looser** about the sleep, and as strict about loss |

| In `internal/lab` | Verdict |
|---|---|
| `sim/lifecycle_test.go`, `bench/part.go`, `bench/stack.go`, `fleet/audit.go` | Stricter |
| `sim/parts_test.go`, `bench/storm.go`, `bench/verbs.go`, `chaos/chaos.go`, `chaos/orders.go` | As strict |
| `fleet/timetable.go` | **Looser.** Repair has 237 or 266.5 s, where it had 217. The recipe's `--seeds-first` eases the start of all nodes |
| `fleet/run.go` | **Looser.** A doomed machine kills its own nodes, so peers meet resets and not silence |
| `fleet/pool.go` | The new storm with kills may have misses, even of stacks whose home survived. A wrong answer still fails the run |
| `replay/fault.go`, `present.go`, `wake.go` | They check nothing. Windows now wait for no core, which may flatter; old and new figures do not compare |
