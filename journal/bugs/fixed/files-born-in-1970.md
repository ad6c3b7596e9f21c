# Files in `/data` had no time of birth.

Status: fixed. Rank A.

Found at `193cba1` by a tester, a model.

**How it showed.** Node showed 1970, so an app that sweeps uploads of over 30 days deleted all new ones. A read did not move the time of access either.

**Cause.** The volume kept three times and answered no `statx`.

**Fix.** See [file-times](../../design/file-times.md).

**Tests.** `TestTimesSurviveSleepsCopiesDiffsAndBackups`, `TestAFileWithNoStoredBirthIsNeverDatedEarly`, `TestAReadMovesTheTimeOfAccess`, `TestFilesKeepTheirTimesThroughATakeoverAndARestore`, `TestTempFilesKeepTheirTimeOfAccess`.
