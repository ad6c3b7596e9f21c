# A renewal after a package update forgets the app's `wake-at`.

Status: open. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** The stack had no next wake, and the job did not run.

**Cause,** from reading. `Renew` in `stack/renew.go` puts the app to sleep before its workers can write the file again, and the earlier time is not carried
over.

**Test.** `jobs/renewal_drops_wake.py` in `test/known`, expected to fail.
