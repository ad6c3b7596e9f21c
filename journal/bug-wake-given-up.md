# A timed wake that falls into an outage of over 5 minutes never comes.

Status: open. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** After a cut of 315 s the stack slept on, with a next wake in the past.

**Cause,** from reading. `persist` in `stack/schedule/schedule.go` stops trying after `giveUpAfter`, and the alarm is not set again.

**Test.** `jobs/wake_given_up.py` in `test/known`, expected to fail.
