# A renewal after a package update forgets the app's `wake-at`.

Status: fixed. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** The stack had no next wake, and the job did not run.

**Cause.** `Renew` in `stack/renew.go` puts the app to sleep before its workers can write the file again, and the earlier time is not carried
over.

**Fix.** The last seal's time stands unless the app has run from its image. Only then has it had the file, and the chance to remove it.

**Cost.** After a deploy or a crash a stack may wake once for a time that it no longer wants.

**Test.** `TestAnEarlierWakeStandsUntilTheAppCouldHaveTakenItBack`. The find was `renewal_drops_wake`.

## It came back on a busy machine

The find failed once at a load of 170. That run's cause is not known. Reading `NextWake` gave four ways to lose a wake, and `internal/host/wake_kept_test.go` forces each.

| How it was lost | Now |
|---|---|
| The app was still waking when the node listed what runs, so its files were not read. It was awake once the queues had been read, and so was held to have taken the wish back. A renewal does not wait for a part that is already waking | Its state is taken before the reads |
| An app that was booted and put to sleep at once has an image without the file. Any short wake, such as a second renewal's, counted as its word | It must have run for its idle time, or 10 s if that is less. A renewal's stop never takes a wake back |
| The time came during the boot, or just before a sleep, and counted as served | The app must have been awake as long after it. Otherwise it wakes again in 10 s |
| A lack of descriptors or memory read as "no wish" | It holds sleep off, and a sleep on order wakes in 10 s, as with unread queues |

A mark in the seal for an inherited wake would be exact in the second case, but needs a new stored field and does nothing for the third.

**Cost.** A sleep on order within seconds of a wake may bring one needless wake. For a `wake-at` that was removed, [such a mark now prevents it](wake-not-taken-back.md).

A wake that passes while the app fails to boot [comes again an hour later](jobs-without-wake.md).
