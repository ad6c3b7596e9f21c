# Some tests failed by chance, or by the machine's load

Status: fixed. Rank C11.

**Found by** a developer, a model, in full runs beside other work.

| Tests | How it showed | Cause | Fix |
|---|---|---|---|
| `TestASaveAndItsCopyWriteOnlyWhatChanged` | It passed its limit of bytes in 11 of 240 runs, and at `5369cf9` too | Each page drew one of three sizes, so a save's total varied | The sizes take turns. The limit is unchanged, and 420 runs passed |
| Those of `internal/cluster`, such as `TestDirectory` | Up to twenty at once found the directory "too slow" | Thirty clusters started and spread their shards together in one process, under the race detector | One runs for every eight cores, and one more. Three copies of the package then passed side by side |

**A wrong guess.** The second was first put down to the shared disk, and the folders moved to memory. It failed again there. They stay in memory: the first failure came while
all tasks waited for that disk a tenth of the time, and `test/faults` and `test/chaos` run the same code on real disks.

**A second reader,** a model, found both acceptable, though each changes a workload. The image tests share that helper, so none of them gets saves of lopsided sizes any more.

## A search for more

A developer, a model, then looped the tests of `internal/engine` and `internal/host` on a busy machine, logging both sides of every comparison. None of these was seen to fail.

| Test | Risk | Fix |
|---|---|---|
| `TestALaterRequestIsLearnedWithoutHoldingUpTheWake` | A save draws the pages that it puts on trial. 300 runs had 10 to 27 faults against a limit of 30, which makes about one failure in 3,000 | Four subjects share four times the limit, and use 49 to 63% of it. It fails if later pages are not learned |
| `TestWorkOfProcessesThatHaveEndedPutsSleepOff` | Found by reading: a session that is reaped during a look counts twice or not at all | It waits until each session is reaped. It fails if ended sessions are not counted |
| `TestOwnRoot` and the tests of an image's files and shell | Found by reading: they write programs while others fork, and a fork's copy of the descriptor makes the program "busy" | No fork begins during the write |

**What did not work.** More pages are no way to steady the pager's tests. A route of 600 has the whole heap loaded, and with 400 `TestPagesThatEveryWakeWritesGoInUnprotected` missed a halved rate of protection. That test is unchanged.

**Left as it is.** The tests of `internal/host` have plain folders for volumes, so a recovery's `syncfs` flushes the machine's whole disk. Three that crash PostgreSQL timed out in the same minute,
all at that stage of its start, while others wrote heavily and the load was over 300. A node's volumes are file systems of their own.

## Found by running each package again and again

By a developer, a model, on a machine with 100 to 280 runnable threads on 32 cores.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `TestASnapshotIsCaughtThoughItsWitnessIsDown` | The bug that it expects was missing in 2 of about 330 runs, and in 12 of 12 with a pause put into the start | Only the identity went back. The newer list of nodes told the third node of the later start | The list goes back too, as in a real snapshot |
| `TestADownNodeIsDrainedOnlyOnceItsReplicasAreReplaced` | Four nodes held the stack, in 1 of 30 runs | It counted at once, and a copy that was begun and given up is dropped later | At least three at once, and then exactly three voters, no other copy and a directory that agrees |
| `TestOfDrainsThatStartTogetherOnlyThoseWithRoomGoOn` | All three drains gave way, in 1 of about 35 runs | The cluster was 2 s old. By the code, one node still counted as empty by its last report, and an empty node goes first | It waits for reports that show the replicas |
| `TestDirectory` | "Too slow" in 2 of 5 runs | Its 700 writes took 4 s alone, 16 s beside one other cluster and 113 s beside four, in runs side by side | It runs alone. Of the others one runs for every 16 cores, and one more |
| Those that copy a running node's folder | By reading | A temporary file can go in mid-copy | The copy is made again |

One more failure was the product's: see [a second cluster](../fixed/rolled-back-node-founds.md).

`TestKillEachPart`, in `test/faults`, once waited in vain to see a killed Redis as stopped. That state lasted under 100 ms, until the app's client connected again and so booted it.
The app is now paused from the kill until the state has been seen.
