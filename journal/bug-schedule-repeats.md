# A scheduled call is made a second time by a node that was paused over more than 16 due times.

Status: open. Rank B11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** 17 due times gave 18 calls. The first was repeated 3 s after the node resumed, 16 minutes late.

**Cause,** from reading. The scheduler fires the time that it computed before the pause, however old. `ClaimDue` in `stack/pass.go` remembers only the last 16.

**Test.** `jobs/schedule_repeats_after_pause.py` in `test/known`, expected to fail.
