# What the replaced tests no longer cover

Topic: Tests and measurements. A second reading of the fault tests that changed since `193cba1`, and of the tests that went.

A model that wrote none of the changes read them at `3485b72`, and ran nothing. None of the 15 changed files of fault tests and checkers has a looser limit, seed or assertion.
Of the 12 tests that went, these have stand-ins that cover less:

| Gone | What is lost |
|---|---|
| `TestFreezesInQuickSuccessionLoseNoByteOfAWrite` | It froze one blocked write 200 times in a row, in six rounds. `TestNoThreadIsStoppedInsideATransfer` tried only twice, after the write had settled. **Mended:** its `write` case has those 6 × 200 tries again, the first of each round right after the reader's turn. A refusal takes 200 ms, so each try gives up after 1 ms |
| `TestFixedRateTimersNeitherBurstNorStop` | Loops that catch up now replay a sleep, so no test forbids it. Java's bound is tested only under `long` |
| `TestOnlyTheMonotonicClockSkipsTheSleep` | The wall clock is now read only through Node and Erlang |
| `TestKnownIssuesAreTheOpenBugs` | The README's short list can keep a bug that is fixed |
| `TestMappingsThatAreReplacedWithoutAnEventHoldTheRightPages` | The calls are refused now. `shmat` is checked only for its error, and the control with no sleep is gone |
| `TestFilesThatASandboxCoversAreNamed` | No case has files in both `/data` and `/tmp` |

Three new cases of removed guards (Away, Offer and Grace) pass if any of up to 100 seeds catches them. They do not show that the default seeds would.

## Set-ups that whole restores outdated

No assertion, limit or seed of these changed. See [whole restores](../design/whole-restores.md).

| Test | Its premise | Now |
|---|---|---|
| Both `TestLateImageDamage…` | A layer has the ballast's bytes as they are, so a search finds where to flip a bit | Layers are packed. `inBallast` looks for the packed form, and flips a bit in every 50 pages or so, where it was 64 |
| `TestNothingLeavesAForkThatOutlivesItsNode` | A program of 64 MB has pending pages after a wake | It would be loaded whole. Its node now runs with `harness.Paged`, which exists only in builds with the `faults` tag |
| Both `TestLateImageDamage…`, and `TestASlowDiskRefusesOnlyWhatNeedsItAndBeforeTheApp` | Small parts are paged, and twelve wakes take the ballast out of their working sets | A whole load reads all, and leaves the working set as it is. They run with `harness.Paged` too |

Their twins for the whole path are in `test/faults/whole_test.go`.

## Changes since `9a43125f`

A model that wrote none of them read these at `a6c79b70`.

| What | Verdict |
|---|---|
| `TestAHomeTooShortForTheImagesHandsOverByACleanStop` | The same limit and assertions, and now surely the case that it names. **It lost a case:** a disk that the hand-over's own checkpoint fills. `TestFullDiskOnTheHome` fills the disk under writes, and not so. **Mended** by `TestAHomeThatACheckpointFillsIsLeft`, which showed [a lesser bug](../bugs/fixed/failed-home-is-not-booted-ahead.md) |
| `TestASlowDiskRefusesOnlyWhatNeedsItAndBeforeTheApp` | As strict. It repeats only its set-up, at most five times, until the heap is on the disk |
| `TestOutdatedStacksAreRenewedWithTheirKeys` | As strict, with the servers' new period as short as the apps' |
| `test/ops`: `archive_losses`, `forks`, `https`; `test/e2e`: `requests` | As strict or stricter: one more release, an owner, a parameter, one more line |
| `test/known` | Stricter: one script must now pass |
| `test/harness` | As strict. Nodes rest 1 s after a boot, where they did not rest. So only the simulation and `fleet-share` run the default minute |
| `host`: `files_test.go`, `visitors_test.go` | As strict. They ask by part, and one gains a renewal |
| Simulation: planned steps | Wider, with the same checks and seeds. A third of the renewals still stop every part, and half of the runs draft |
| Simulation: `fork_test.go`, network, nodes, old disks | As strict. Code moved, and a snapshot can be put back twice |
| `TestRebootsAndDemotions`, `TestOutliving` | Both are new, and their default seeds were then halved for CI's time. That hid no failure: 24 seeds of each pass |
| The tests of deposits | They were new too, and went with the deposits. Demotion at a stop has its own, and `TestTheDiskOfAStopProvesNothing` keeps the old disk. **The checker's `reboot-beside-dead` is easier:** it reboots only once the death is listed, which is all that a demotion can heal. `reboot-after-death` has the earlier timing |
| `life`'s property test | Stricter: more orders and events, and one more assertion |
| The chaos checker and its faults | Stricter: three checks and five faults more. The wait for repair has the same two minutes |
| `bench`: `sweep` | The same |
| `bench`: `fleet-share`'s homes | A sleeper whose replica the cluster has moved is no longer brought back. A run in which one is then not cold is marked unfit |
| `bench`: `fleet-share` | The measured wakes follow a whole renewal, as before. Awake stacks' servers are no longer stopped in the run, since the nodes' default now lets them wait. So **the series of awake stacks in the renewal is easier,** and does not compare with earlier runs |

## Changes since `3e58dfab`

The reader is a model that wrote none of them. It read them at `15ba80a5`, and ran nothing.

| What | Verdict |
|---|---|
| `test/faults`: `disk`, `fork`, `image`, `slow` | As strict. Four tests run with `harness.Paged`, and so not with the default; the slow one is `TestReadsThatHangOnTheHome` |
| `test/chaos/chaos_test.go`, `test/harness` | As strict, with the same seed and rates. The small witness now mostly loads whole, so chaos with every part paged runs only under `long` |
| `test/compat` | Stricter: four tests run both whole and paged. One waits for its 16 workers before the sleep, so it no longer sleeps among their forks |
| `files_test.go` of `host` and of `sandbox` | Stricter, by new cases. `host` has no `start` or `usage` test file |
| Pager: `ahead_test.go`, `pager_test.go` | The same limits. Two tests now run in parallel |
| Pager: `twin_test.go` | **Less paging:** one wake in 4 is eager, where it was one in 12. Seeds and rounds are the same, so about 18% fewer wakes are paged, and three times as many are whole |
| Pager: `WatchForever` | **An easier set-up,** with the same limits. It stops the clock, so real time no longer ends a burst in the tests that use it. That is what its comment always said |
| Pager: `record_test.go` | **Looser:** a route of 400 pages gets five wakes to be learned, where it had three. Three are now asked of 200 pages |
| Pager: `calls_test.go` | As strict: with hidden reports, no page may be pending and no move may wait |
| `proxy/rig_test.go` | As strict: it gains a switch, which is off by default |
| `polled_file_looks_changed.py`, deleted | Covered in its cause: `TestReadOnlyFilesKeepTheirNumbersThroughASleep` compares device and inode numbers over one sleep. It compares no times, and runs no `fs.watchFile`. Regaining numbers at a restart is tested only under `long` |
| `e25e3e3d`, the lost folder of masks | Right for a kill. The rename comes before the sync, so it promises nothing for a power cut. A spare folder left by a kill counts in the release's size until the next mend |
| `9f40258e`, the stopping home | Right for apps that run. **Static sites seem not to be covered:** `Manager.Site` does not ask whether the node is closing, so a site is still served during the wait. Each answer renews the entry's trust, and a request can still meet the close. The new test has no site |

## The lab's own checks

A second reader, a model, compared these with `193cba1`, and ran nothing.

| Part | Verdict |
|---|---|
| `sim` | As strict. The four earlier guards keep their assertions, and five are added |
| `bench`, `realapp` | The same checks, audit and loads. Slower polling can lengthen the rest before a storm |
| `machine` | Each node now gets 8 cores of its own. Use `--node-cores 0` to compare with earlier runs |
| `replay` | Another model, since the shelf is gone. **Optimistic:** `installBeside` counts its CPU but never waits for a core |
| `fleet` | Stricter, with kills during a storm and an audit through each replica. **Easier in two places:** only the victims sleep a last time, so the others' stacks may be audited awake; and no request of that storm enters at a doomed machine |

The first of `fleet`'s two should be mended before [the run on many machines](fleet-recipe.md).
