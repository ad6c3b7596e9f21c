# Some tests can fail on a very busy machine.

Status: partly fixed. Rank C11.

From the developers' own runs; they are models. It is known bug 48.

| Test | What is known |
|---|---|
| `TestAHandshakeStartsReadingAndWakesNothing` | The product was wrong: [fixed](../fixed/stale-disk-estimate.md) |
| A test of usage totals, in which a home counted as silent just after a restart | It went with its feature, which was [not released](../../runs/unreleased-work.md) |
| `TestAStormAfterAPackageUpdateIsWarm` | It failed 1 run of 2, on 503s while benchmarks used the same disk. A congested disk may rightly refuse |
| `TestAFleetsRunOutlastsItsMachines` | It failed under load. The cause is not known |

The last two run only in `make test-long`, and are unchanged. Both passed once at a load of about 90 on 32 cores, in 391 s and 103 s, when the tests of that tag were run one package at a time. The one test that failed then had found [a bug](../fixed/meter-keeps-cgroups.md).

[Seven long tests](../../runs/long-tests-again.md) and [the fleet's run](../../runs/fleet-on-old-terms.md) also failed on a swamped machine. With disks in memory the tests passed, and the fleet missed only `wake-time`.

There is no expected-failure test for this. It would be these same tests beside a load that swamps the machine, which would fail every other test that ran meanwhile.

At a load of 150 to 290 on 32 cores, four tests of `test/chaos` failed on unanswered requests, deadlines and booted stacks, though no write was lost, doubled or stale.
`TestUnusableImageGivesAColdStart` took 11.4 s of its 10, and `TestNameOfALostAppCanBeFreed` found the directory too slow. Their limits are the product's promises, and are unchanged.

**The chaos tests came close to their limit by chance: fixed.** `test/chaos` usually took 150 s, and once took 437 s on an idle machine. Its tests make faults until every kind of call has been answered, and fail after 480 s.
We first raised the limit to 30 minutes, and took that back when a second reader, a model, found it looser: the limit is the test's main bound on progress, and the cause might have been a stall of the product's.

It was not. A fill of two volumes takes up to 17 s, and the tests kill every node about that often. In a six-minute record, 5 of 40 fills were answered, with up to 120 s between them. Each of the others ended at a fault, or met one in force.
Then a run of `TestPromisesHoldUnderFaults` took 460 s, and its report had exactly one answered fill, at the end. So we had also guessed the wrong test: it was not the slow disks.

Now, after 12 fills in a row are cut off, the faults wait until one is answered or 12 more are not. Limits, seeds and assertions are unchanged, and so is a run that has no such streak.
A second reader, a model, accepted it, and named what is lost: the tests no longer need some fill to fit between two faults, so fills that became several times slower would pass. Chance decided that before.
With all nodes losing power every second or two, no fill was answered in 130 s before, and four were in 240 s after (with a streak of 16).

**Fixed abstract socket names: fixed.** `pids_of_unix_peers_whose_listener_is_gone` failed once in CI with "address already in use". Three tests run that scenario at once, in one network namespace, and it bound two fixed names.
With three copies of the test program running it 20 times each, 109 of 120 runs failed. Random names in the scenario left 83: the restore itself bound a fixed name for the stand-in listener, which a tenant's own socket could also hold. With that one random too, none failed.

**A zone stopped before the shards had spread.** `TestAZoneIsWaitedForUntilTheOperatorGivesItUp` failed once at a load of about 50: shard 0 had one copy among the survivors, so two had been in the stopped zone.
A new cluster's shards first grow onto whichever nodes have joined, and move apart after five quiet ticks. The test waited only for three copies. It now waits for three zones before the fault, and nothing after the fault has changed. Eight runs passed at a load over 100; the first failure was not reproduced.

## On a machine whose host takes half of its time

With 40 to 60% steal, even for eight spinning shells, packages took three to six times as long. Go runs as many of a package's tests at once as there are cores, and each of ours keeps several busy.
So `make test` now runs a quarter as many. No test's limits, load or seed changed. These are single runs of neighbouring commits, and the first column's had more beside them:

| Failed tests | 32 at once | 6 or 8 at once |
|---|---|---|
| `engine/capture` | 7, nearly all "did not stop within 2s" | 0, and 1 in a second run |
| `test/e2e` | 8 | 0 |
| `test/faults` | 3, of which one was a wrong test | 0 |
| `engine/fdstate` | 1 | 1 |
| `cluster` | 7 before it was stopped | 7, and 5 in a second run that was stopped |
| `test/chaos` | 7 | 3: two for `start-time`, one for a 502 beside an orderly restart |
| `host` | Not run | 1: a save in `TestCleanStops` took over 60 s. Alone it passed twice |

What it costs on a quiet machine is not measured. It does nothing for `cluster`, which has its own bound of three: its drains and repairs outlast their 60 s.
`0cdd2975`, which had passed CI, failed one of three such tests in the same minutes. Half of their time is in the race detector's shadow memory and in clearing fresh pages.
We guessed that the log's filler, written eight bytes at a time, was the cause. Writing it by doubling changed nothing (58 s against 63), and was dropped.

A profile of the machine had a fifth of its samples in `smp_call_function_many_cond`, where one core waits for others, which the host may have taken away.
With nothing beside it, `cluster` passed without the race detector, and failed 2 tests of 38 with it. By themselves those two passed, in 12 and 26 s, against 15 and 26 s at `0cdd2975`.
One is `TestReplicasMoveToNewMachinesAndEvenOut`, whose nodes share a machine, and placement for such nodes has changed since. It then passed 16 times of 16, which does not rule a rare stall out.

## The unit tests that a slow machine failed

The runs below were at a load of 200 to 600 on 32 cores.

**`TestCleanStops` had two causes.** A save learnt that a file in `/tmp` was over the limit by copying 128 MiB of it, with 700 MB of allocations for each refusal. It now counts first.
With only that fixed, 1 run of 25 still failed, on the freeze below. CI's output was cut, so we do not know which of the two it met.

**"A process did not stop within 2s": the tests were wrong.** We suspected that the tracer spins at real-time priority. In the stacks that we read, of freezes that had lasted half a second, it was waiting for a processor or polling.
A node gives such a freeze up, so that an app is not held half stopped, and tries again later. The tests took that answer for a failure.

| Option | Verdict |
|---|---|
| Count only the polls' own pauses towards the 2 s | An app on a starved node would be held for longer |
| Let the tests try again, as a node does | A freeze that hangs now and then would pass |
| Give a test's freeze a minute (`e6330a71`) | One of 2 to 60 s would pass even on an idle machine |
| Count only calm time towards the 2 s, for up to a minute | Chosen, after [a second reading](../../runs/second-reading.md). But at a load of 85, a freeze with a planted delay of 5 s passed 3 times of 3 |
| Also count the tracer's processor time, and its pauses while no thread of the tree is at work | Added. That freeze now fails after 2.4 to 2.8 s. A tracer that waits for a lock is still excused on a busy machine |

`TestAFreezeThatCannotFinishIsAbandoned` and all tests of real nodes keep the 2 s.

**`timers_on_clocks_that_count_the_sleep`: the test was wrong.** So that no timer fires early, a save stamps the clocks after it has read the timers. Each is then late by the rest of that save, and the test allowed one second for three saves.
It now allows the time that its saves and wakes took. With the sleep left out of a timerfd, or of a POSIX timer, `TestTimersCountALongSleep` failed 5 runs of 5.

**`system_v`: the test was wrong.** It expected a removed segment to be gone at its last detach. But whoever looks at a child's memory as it exits, as the pager does, keeps its attachments for a moment.
With no Tidewell at all, the segment outlived the detach in 24 rounds of 300 beside a reader of the child's `smaps`, and in none without. The test now waits for it to go, and fails if a wake forgets the removal.

**`TestAFreezeFailsNoCallWheneverItIsGivenUp`: the product was wrong.** In one run, 27 of the program's calls were cut short. A freeze that is given up waited only 150 ms for the threads that it had interrupted, to mend their calls.
It now waits up to 5 s while one of them needs only a processor. The others run meanwhile, but the freeze's caller waits. A thread that is blocked for longer than the 150 ms can still see `EINTR`.
With the 150 ms set to nothing, to stand for a starved machine, the unchanged test failed 5 runs of 5 before, and none of 5 after.

**Open: `TestHomeRefusals/relayed` failed once,** when a connection by way of the relay was not made before the request's deadline. It did not recur in over 2,000 runs, of which the slowest took 1.1 s.
Most tests of the proxy use real sockets and its real deadline, so a stall of a few seconds fails them. They are unchanged.

## What the slow packages cost

| Change | Gain |
|---|---|
| `store/volume`: a diff's buffer fits its blocks, a test reuses its own, and three model tests use no disk | Allocations fell from 33 to 23 GB. No gain in time is shown: under the race detector on a quiet machine, all runs before and after passed our cut-off of 75 s |
| `store/group`: the simulated disk grows a file once | Allocations fell from 8.2 to 6.7 GB |
| With that, its tests run side by side | 65, 70 and 75 s under the race detector, where three runs before were cut off at 75 s. Two thirds of the processor time is the kernel's |

About half of the volume's slowest test is the race detector's checks of reads, chiefly in walks of nearly empty pages. We left that code alone.
`make test-quick` took 124 s in one run on 32 otherwise idle cores, with its packages compiled. `lab/sim` took 106 s of it, `cluster` 84 and `host` 66.

At a load of about 100, `TestNothingFailsBetweenOrDuringOrderlyRestarts` failed once: a restart broke off a `fill` that had run for 11.3 s. [The check was wrong](../../design/excusing-starvation.md#the-fill-that-a-restart-broke-off), and is mended.

At a load of about 130, two tests of `test/chaos` [missed `takeover` by more than their runs were starved](../../design/excusing-starvation.md#runs-under-the-rule). That is not traced.

With the lanes side by side, `TestASlowDiskRefusesOnlyWhatNeedsItAndBeforeTheApp` failed in one whole run of seven: none of its 30 requests was refused. It then passed 22 of 22 times, 12 of them beside busy cores. With the heap already in memory when the disk turns slow, as after a collection, it fails in just that way. That is the likely cause, and its set-up now checks for it and starts over. Its assertions are the same.

`TestUsageAgreesWithTheKernelAndTheClient` once found a mean of 86 MB for 134, which is the mean of the app's memory before and after it had taken 100 MB more. By reading, `memory.stat` lagged at the first of its two samples. It now waits until a sample has shown the growth, and keeps its 2%. That failure was not reproduced.

**At `a12162ba`,** with a load near 100 and about a fifth of the time stolen, two failed once each, and neither was reproduced.
`TestPointsAndRewindsHoldUnderFaults` saw a stack silent for 14.1 s through two losses of power and a partition, of which 4.0 were starved. Meanwhile another stack was tried many times a second on a replica that was behind.
In `TestADemotedVoterStandsInForOneThatIsRemoved`, one of a node's groups never showed the stopped voter as demoted. It then passed 30 of 30 times. By reading, that is a race in the product: a demotion drops the voter and then enrols it as a learner, and nothing repeated the second step if it failed.
Both are mended: [the demotion](../../design/reboot-beside-dead-node.md#a-demotion-that-is-cut-short) and [the replica that was behind](slow-takeover.md#a-replica-that-waits-for-a-copy). What the silent stack itself waited for is not known; a later failure of the same shape was [the kernel's cgroup lock](../../design/cgroup-lock.md).

**Beside other work, at loads of 190 to 290,** five tests failed once each. `TestChoresHoldBesideFullAndDamagedDisks` and `TestNothingFailsBetweenOrDuringOrderlyRestarts` were starved for up to 29 s at a time by compilers, and had boots and 502s. `TestPromisesHoldUnderFaultsOfDisks`, `TestPointsAndRewindsHoldUnderFaults` and `TestReadsThatHangOnTheHome` missed the 10 s of a takeover while that lock was crowded. No write was lost in the four chaos runs.

## A disk that stood still

Of three whole runs with the same chaos tests, one failed three tests within a minute, on code that had just passed. No limit was changed.

- `TestNothingFailsBetweenOrDuringOrderlyRestarts` and `TestMarksSequencesAndTheArchiveOutlastAShortDisk` had requests wait for up to 27 s. The record shows the machine's one disk standing still for 26 s, with idle processors, and tests of all three lanes waited too.
  It began 3 s after one package of tests had ended and the next had begun. Whether their deletions or the machine's host caused it is not known. Starvation excuses only 10 s, so such a stall fails the run.
- `TestThrottledDiskOnTheHome` took 12.5 s of its 10. With a log of each sample, eight runs beside compilers took 5.9 to 9.3 s. In the one that we read, each wait of the node for a processor of over 50 ms had counted its 4 s of patience down again, at twice the rate. The node's own bulk work played no part.
  `3674944e` has the same rule. Eight more runs took 4.9 to 5.3 s, and eight of `3674944e` 4.9 to 6.1 s. It failed again, and is [fixed](../fixed/hitch-excuses-slow-disk.md).

In the next whole run, the race detector failed `TestAFullDiskIsNotOutlivedWithAnHeirThatHasNoRoom` and the five tests beside it. The race was the test's: `require.Never` does not wait for its last check, which read a node that was being stopped.
The three tests of `internal/cluster` that read nodes so now make the same checks, for as long, in their own goroutine.

## A second fault before the repair had ended

`TestRolledBackDisk` failed once in CI: the app gave no answer for two minutes. Its last step kills one node, to prove that the node which had joined anew can serve.
It had waited until that node had the data, but not until it had its vote. The log shows the swap of the retired voter ending 12 ms after the killed node's return. Until then two of three voters were away, and 503 is right.

The test was wrong. In 9 of 12 runs the swap ended up to 0.2 s *after* the point at which the test went on, and only the steps before the kill hid that. Repair lets voters take turns, so it may begin seconds later still.
`proveReplica` now waits for the votes, for all its callers. Nothing after the kill has changed.
