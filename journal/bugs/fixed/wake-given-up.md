# A timed wake that falls into an outage of over 5 minutes never comes.

Status: fixed. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** After a cut of 315 s the stack slept on, with a next wake in the past.

**Cause.** `persist` in `stack/schedule/schedule.go` stops trying after `giveUpAfter`, and the alarm is not set again.

**Fix.** An alarm is tried until it succeeds or the seal changes, with a pause that grows to a minute. Only scheduled calls are given up after 5 minutes.

**Cost.** An app that cannot start is tried once a minute while its wake is due.

**Test.** `TestAnAlarmOutlastsALongCut`. At first it passed without the fix too, since its second cut of a link healed its first. The find was `wake_given_up`.
