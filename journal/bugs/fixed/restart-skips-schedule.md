# A restart of all of a stack's nodes across a due time loses that scheduled call, with no word in its log.

Status: fixed. Rank C8.

**Found by** the tester of everyday verbs, a model. `5369cf9` has it too.

**How it showed.** The nodes were back 3 s after the due time. No call came, and no log said so. The manual drops only calls that are delayed by over 5 minutes.

**Cause.** A node begins with the next full minute, and never looks back.

**A fix was built, and taken out** (`d02d47b`). When a node first learned of a stack's schedules, it saw to the due times of the last 5 minutes that came after the release was made. A tester, a model, got two calls that nobody had asked for:

- A node that had been away looked back with its stale release, and the home called the current release's path, for a minute in which the app had no schedule.
- A release is stamped before its release command and its boot, so a first schedule was called for a time before its deploy had ended.

A wrong call is worse than a missed one. A safe version would have the home check that the release was committed before the due time, which the log did not record.

**A wrong test.** The first one had five due times fire at once, and hung: the simulation cannot pass time while one goroutine waits for another's mutex.

**Fix.** Right after a release with schedules has committed, the owner reads the clock and commits that too, as a watch. A time within the release's own record would be too early: it may commit long after it was written.
A release that lacks one gets it with its next call or seal. A node that learns of a stack's schedules offers the due times of the last 5 minutes, and each schedule's last within a day. The home claims only those after the current release's watch.
A stale replica first asks a quorum, so it wakes nothing in vain.

The state keeps 16 claims, and late ones come out of order, so the oldest that is kept proves nothing. Forgetting a claim therefore moves the watch past it.

**Tests.** `TestAMissedCallIsMadeOnceAndNoneFromBeforeItsRelease` and `TestOnlyATimeUnderTheCurrentReleaseWithNoClaimIsMissed`.
