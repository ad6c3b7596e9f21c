# What starvation excuses in the chaos tests

Topic: Tests and measurements. Why a missed deadline is excused only by time that the run's own processes lost, and three more gaps in the tests.

## The problem

Six timed promises have an open bug on a starved machine, so `test/chaos` accepted their misses there. A review found that this could hide anything.
The pressure was the whole machine's, one second of 50% excused any margin, and a disk that the test itself had slowed counted too. Running the tests [side by side](test-lanes.md) would have made that the usual case.

## The rule

`tidelab chaos run` enters a cgroup of its own, and records that group's pressure for each second. Under cgroup v1 it uses the v2 tree beside it, which has no controllers and so changes nothing for the nodes.
Under v2 alone it reads the group that it was started in, since the nodes need that one's controllers. `make test` gives each lane such a group under systemd. That way was not tried. A kernel that counts no waits excuses nothing.

A second counts if some task waited for half of it or more, and then only for the time waited. Waits for disks do not count during a `slow-disk` fault.

| Miss | Excused if the time lost in it is at least |
|---|---|
| A late refusal, takeover, end or sleep | The time by which it was late |
| A call that failed beside a planned step or a cut link | Half of the call |

| Other option | Why not |
|---|---|
| Add up every wait | Some task always waits. At 10%, a refusal would gain half a second for nothing |
| The kernel's `full`, in which all tasks wait | It misses one starved node among running ones, which is what the bugs are about |
| Subtract the time lost from a failed call too | A failure has no margin. Half is a judgement, and no measurement |

### Three bounds

A second reading found that this could still hide much: on two cores the run's own load made its seconds read 25 to 97%, lateness had no ceiling, and any quick 502 in a starved second passed.

- **A wait for processors counts only by the share of the run's cores that others took,** the host's steal included. That is the cores' busy time, less the group's own. So a run that swamps its cores by itself has no excuse.
- **Nothing that is over 10 s late is excused.**
- **No 502 is.**

We thought of counting a second only if others took half of the cores. Two runs share a lane, and so each would sit on that edge.

**Left.** Waits for a disk still count whoever caused them, since the kernel counts no bytes for a group without controllers. And `wake-time` still cannot fail a test, since its bug takes no starvation.

## Runs under the rule

| Where | Result |
|---|---|
| Six cores, at a load that fell from about 90 to 16 | Passed, with no deadline missed |
| Two cores, one cluster at a time | Passed. Three takeovers of 10.8 s at most were excused, each with over 7 s lost |
| CI's lane, at a load of about 130 from other work | **Two tests failed** on `takeover`, in outages that the old rule would have excused |

In `TestPointsAndRewindsHoldUnderFaults` one outage took 36.7 s, of which 25.2 were lost. In `TestPromisesHoldUnderFaults` one took 17.4 s, with 6.6 lost.
That began 7 s after a wipe, while the stack's change of members was failing and being tried again; a partition and a kill of the wiped node followed. So the next fault may come before a repair has ended.
Neither was traced further, and the rule was not eased.

## The planted refusal

With the guard `refusal` dropped, each refusal takes 5.5 s. The run had three cores, and twelve busy loops three others. The machine's load was about 100.

| | Late refusals | What the record said | Excused |
|---|---|---|---|
| Before | 34 | The machine's processors at 41 to 47% | None, by three points |
| After | 36 | Starved for 0 s | None |

We had expected the old rule to excuse them. It nearly did, by the waits of programs that had nothing to do with the run. `TestDeadlinesReportTheirRemovedGuards/refusal` reported the plant beside the same loops.
`TestAGaugeCountsOnlyTheWaitsOfItsOwnProcesses` and `TestAPlantedMissFailsUnlessItIsAnOpenBugs` hold the rule in CI.

## Reboots and paging

`TestPromisesHoldWhenAPowerLossTakesTheMachinesMemory` and `TestPromisesHoldWhilePartsArePaged` moved from the tag `long` into CI, unchanged. They took 39 and 51 s side by side. The older tests keep their marks, which is another fault.

## The fill that a restart broke off

`TestNothingFailsBetweenOrDuringOrderlyRestarts` had failed once, at a load near 100, on a `fill` of 11.3 s. Its record is gone, so we made fills slow.

| Try | Result |
|---|---|
| All on one core, with and without busy loops | Fills of 5 to 30 s, and none broken off |
| An app whose fill lasts 14 or 30 s, in one stack | None broken off, even 27 s after the signal. We had guessed that the node cut sooner than it says. But a deploy was waiting for the fill each time that we looked, and a deploy gets 30 s |
| 30 s, in three stacks | Two got 502 and broke `planned`, 12.4 and 29.1 s after a restart began. None was cut within 10 s |

So **the check was wrong.** The promise covers requests that end within 10 s, and `restarts` and `planned` covered all. 11.3 s fits that grace and a save, though without the record this is an inference.
Both checks now let a fill be broken off once it has run for 10 s beside the step. That is stricter than the promise: a fill's time before the signal does not count, and any other request that lasts so long has hung, and still fails.
The test now also demands a case of `planned`.

## Races that always show

`known.Race` never fails, so it guards nothing. We ran the likely ones on five calm cores, and on two beside six busy loops.

| Test | Showed | Now |
|---|---|---|
| `TestASigtimedwaitFallsDueAfterTheWake`, `TestNoSignalFailsASync` | 30 of 30 each | `known.Bug` |
| `TestAPollThatWasWokenInVainEndsWhenItIsDue` | 30 of 30 | `known.Bug`, unless the sleep took the whole second by which the poll is late |
| `TestRecordedWakesCanBeReplayed` | 20 of 20, by a factor of 1.4 or more | `known.Bug` |
| `TestAnAwakeStackOutlastsALoneNodesFullDisk` | 16 of 16 | `known.Bug` |
| `TestAProgramThatIsStarvedOfProcessorTimeCanBeFrozen` | 6 of 6, calm only | `known.Bug` |
| `TestLateImageDamageWithoutAStandbyCostsOneRequestAndOneBoot` | For two parts of three | A race: it depends on who meets the damage first |
| `TestARestoreOfManyFilesRefusesNoRequest` | 0 of 2 | A race |

Three more depend on the machine's speed, and stay races: the JVM's first wake, waits that the scheduler did not see, and a starved node's unsure answers.
