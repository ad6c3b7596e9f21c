# A renewal after a package update forgets the app's `wake-at`.

Status: fixed. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** The stack had no next wake, and the job did not run.

**Cause.** `Renew` in `stack/renew.go` puts the app to sleep before its workers can write the file again, and the earlier time is not carried
over.

**Fix.** The last seal's time stands unless the app has run from its image. Only then has it had the file, and the chance to remove it.

**Cost.** After a deploy or a crash a stack may wake once for a time that it no longer wants.

**Test.** `TestAnEarlierWakeStandsUntilTheAppCouldHaveTakenItBack`. The find was `renewal_drops_wake`.
