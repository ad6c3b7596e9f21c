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
