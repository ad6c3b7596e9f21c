# The long tests and the fuzzers at `4fd2b377`

Topic: Tests and measurements. All 54 fuzzers and 87 long tests passed, and none showed a loss or a wrong answer. One test was outdated, two missed `takeover` on a swamped machine, and 23 were not run to their end.

A model ran them by name, four to seven at a time, on 4 and then 12 cores of a shared machine whose load was 100 to 270 on 32 cores. Each fuzzer had the 20,000 runs of `make fuzz`.
So `make test-long` has still never passed whole.

## Failed

| Test | What happened |
|---|---|
| `TestARestartLosesNeitherAResetNorThePacketBehindIt` | Outdated by `fcdefb89`: [an unread packet whose sender is gone puts a save off](../bugs/fixed/hidden-kernel-state.md), so the app stops cleanly. It now demands that this app finds its packet at SIGTERM, and that a third, which has read it, keeps its memory. That passed 10 times of 10. It is as strict about loss and looser about the sleep. A second reader, a model, accepted it: the packet is demanded in all three cases |
| `TestARebootJustAfterADeathLosesNothing` | `takeover`: 15.0 s. Two nodes took 15 and 17 s to start, and were ready within 0.2 s of each other. The stack answered 0.2 s later |
| `TestACrashBesideADemotedNodeHeals` | `takeover`: 11.3 s. The node took 2.9 s to start, and the database 4.9 s, of which its boot was 1 s. Another stack waited 2.2 s for its sandbox just then |

Both misses fit the queue on the kernel's cgroup lock that `f69274f0` shortens, which over 100 other nodes made at the time. That is not proven.
Each was run once more, at `e9262904`, which has that fix, and passed: the longest outages were 2.6 and 1.9 s. The machine's load had fallen too.

## Passed

| Package | Tests |
|---|---|
| `internal/cluster` | `TestAnotherReplicaGoesIfAStackStaysInUseOnTheNodeThatWasToLeave`, `TestACustomersListingDoesNotGrowWithTheFleet` |
| `internal/duplex` | `TestASlowReaderGetsAllTheLastWordsForAsLongAsItReads`, `TestASlowReaderBehindASecondNodeGetsAllTheLastWords` |
| `internal/engine/capture` | `TestAProgramThatIsStarvedOfProcessorTimeCanBeFrozen`, `TestFreezesAllButNeverUndoAThreadsChoiceOfProcessors` |
| `internal/engine/urgent` | `TestThisMachineAllowsRealTimeThreads` |
| `internal/host` | `TestASleepWritesWhatAnAppsOwnTimerHasCommitted`, `TestASleepWritesTheCommitsOfADatabaseThatLetsNobodyIn`, `TestATransactionGoesOnAfterAFreezeOrIsToldWhyNot`, `TestJobsThatEachLockTheirOwnTableKeepNoDumpOut`, `TestAFlushAndABackupGetIntoANewDatabaseBesideAFullPool`, `TestAJobThatRefreshesAViewAndThenTruncatesKeepsNoDumpOut` |
| `internal/host/sandbox` | `TestARestartedNodeRegainsTheNumbersThatAreFree` |
| `test/bench` | `TestMachinesPlayFleetShareInStep`, `TestRollingRefusesNothingAndBootsForNoVisitor` |
| `test/chaos` | `TestStopsThatAreCutShortKeepThePromises`, `TestARebootBesideADeadNodeHeals`, `TestAStaleDraftIsReported`, `TestRollsAndAChangeOfKeyOutlastTheirFaults` |
| `test/compat` | `TestADatabaseOpenedUnderTheLastReleaseIsOpenedAnew`, `TestAPlainFileOpenedUnderTheLastReleaseKeepsItsImage`, `TestPumaKeepsItsWorkersWhicheverReleaseBootedIt`, `TestAMonthAsleepInHeavyRuntimes`, `TestAJVMFitsItsLimitsAndWakesWithAnyCollector` |
| `test/e2e` | `TestPointsHoldAWorkersAsynchronousCommits`, `TestADurableCacheOnAFullDiskRefusesWritesAndLosesNone`, `TestANodeThatWasKilledMakesUpAMissedCall`, `TestAKillLosesAtMostAMinuteOfUsage`, `TestAcknowledgedJobsSurviveKillsAndPowerCuts`, `TestAReleaseThatNeverPassesItsHealthPathReplacesNothing`, `TestBackupOfMoreRelationsThanLocks`, `TestAppThatNeverListensIsExplained`, `TestANodeThatWasPausedMakesUpAMissedCall`, `TestADelayedJobRunsOnTimeThoughItsHomeHasDied`, `TestSleepersAreEvenedOutToANewNodeAndKeepTheirImages`, `TestCelerySleepsWhileItsWorkersHoldNothing`, `TestRQSleepsBetweenItsJobs`, `TestPGBossSleepsBetweenItsJobs`, `TestBackupOfALargeRow`, `TestJobsAndScheduledCalls` |
| `test/faults` | `TestARealUpgradeMeetsTheOtherVerbs`, `TestAnAppWhosePointsAFullDiskTookIsBehindInTheArchive`, `TestWholeUploadsFromAShortDiskAreOneHistory`, `TestAPointForTheArchiveRefusesNoUpdateOnAnAllButFullDisk`, `TestMarkedReleasesKeepToTheHistorysRoom`, `TestAnAppThatStaysAwakeOnAnAllButFullDiskIsArchived`, `TestAppsThatFitADiskAreAllRestoredOntoIt`, `TestMarksOutlastADiskThatTheyMakeShort`, `TestFullDiskOnAFollower`, `TestAnOlderStateFileOnTheHomeDoesNotStopTheApp`, `TestLostFilesOnTheHome`, `TestDamagedReplicaOnAFollower`, `TestDoubleActivationAlone`, `TestKillAtEachStepOfASleep`, `TestTakeoverAtEachStepOfAWake`, `TestTakeoverAtEachStepOfASleep`, `TestKillAtEachStepOfAWake`, `TestTakeoverAtEachStepOfADeploy`, `TestSleepingStacksWakeElsewhereIfTheirHomeIsFull`, `TestTakeoverAfterARaceAtEachStep`, `TestKillAfterARaceAtEachStep`, `TestHungDiskOnTheHome`, `TestAStackThatHangsOnAFileOfItsReleaseMoves`, `TestARequestThatHangsOnAFileEndsThoughItsStackCannotMove` |
| `test/ops` | `TestAClusterThatHasLostAnAppDoesNotTakeItsForerunnersLineage`, `TestAWholeRestoreBringsBackAnAppWhoseNodesWereAllRemoved`, `TestRollingUpgradeFromTheLastReleaseLosesNoImage`, `TestAnAppThatWasRestoredTwiceStaysDestroyed`, `TestARestoreFromTwoClustersBackKeepsTokensAndRemovals`, `TestADestroyedAppStaysOutOfARestoreFromTwoClustersBack`, `TestAnImageThatTheLastReleaseWouldMisreadWakesOnAnUpgradedNode`, `TestRollingUpgradeLosesNoRequestAndNoEarlierImage`, `TestARepeatedRestoreAddsTheDomainsThatTheFirstDidNot`, `TestALostAppThatTheArchiveLacksFailsByName`, `TestARestoreDoesNotReplaceAnAppThatHasOnlyLostItsName`, `TestARestoreInPlaceGivesTokensTheirOwnAppsAndNoOthers`, `TestAKeptCopyIsOpenedInItsAccount`, `TestAnAppIsRecoveredInItsAccountAndStaysSuspended`, `TestWritesThatACrashLeftWithoutAPointAreArchived`, `TestNoScheduleAlarmOrDrainWakesASuspendedApp`, `TestFailedRestoresLeaveTheLastWayBack`, `TestARemovedNodeKeepsTheReleaseThatItsForkWillNeed`, `TestTheAppsOfASecondClusterCanBeOpened`, `TestTheWayBackFromARestoreHasWhatWasWrittenWhileItLoaded`, `TestARestoreOfManyFilesRefusesNoRequest`, `TestAThousandAppsComeBackFromS3` |

In part: `TestHundredCycles` for `node`, `gunicorn`, `sqlite` and `go`, and `TestExtraLoadsKeepTheirPromises` for `archive`.

## Not run

| Where | Tests |
|---|---|
| Stopped for lack of time, with no verdict | `TestEveryVerbCanBeCutAtEachStepAndRepeated` for `db upgrade` and `restore` on three nodes. Its other rows were not begun |
| `test/bench` | `TestAFleetsRunOutlastsItsMachines`, and the seven of `long_test.go` |
| `test/chaos` | `TestExtraLoadsReportTheirRemovedGuards`, `TestDeadlinesReportTheirRemovedGuards`, and the other ten extra loads |
| `test/compat` | `TestLongSleeps`, `TestVisitsRaceManySleeps`, and the other eight programs of `TestHundredCycles` |
| `test/ops` | `TestAlertsFireWhenTheyShould`, `TestNoneOfThousandsOfDeploysAtOnceIsRepeated`, `TestAStormAfterAPackageUpdateIsWarm` |
| `test/seeding` | All three |
| Others | `TestARedeployGivesWhatACleanBuildGives`, `TestStarvedNodesRefuseInTimeAndKeepTheirStacks`, `TestSlowBugsStillShow`, `TestAYearOfDoubleFaults`, and the proxy's cases in real time |

## A second reading of four edits

The same model, which wrote none of them, read these.

| Edit | Verdict |
|---|---|
| The excuse for a boot after a failed deploy (`2e974dc8`) | Stricter, but for one case: a jump of the entry's clock had become an excuse. That is mended, with a planted case |
| `TestTimersRunWhileRequestsWaitForTheCalledDatabase` (`ca5bca71`) | As strict. It fails if a wake does not wait for the database |
| `TestCopiesTakeTurnsBesideAnotherNodesWakesAndNeverStarve` (`a12162ba`) | As strict, with the same bounds. Three of its four cases fail if copies take no turns, and the fourth is the one that needs none |
| `fleet-share`'s wait for renewals (`c3b8a2ec`, `278f0ae0`) | **Looser**, by just what the 30 days allow: the servers of a stack in use are not awaited, which in `rolling` is every stack. Apps are, and so are all parts of `fleet-share`'s sleepers. `TestOutdatedStacksAreRenewedWithTheirKeys` holds the servers' deadline |
