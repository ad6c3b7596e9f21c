# A scheduled call is made a second time by a node that was paused over more than 16 due times.

Status: fixed. Rank B11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** 17 due times gave 18 calls. The first was repeated 3 s after the node resumed, 16 minutes late.

**Cause.** The scheduler fires the time that it computed before the pause, however old. `ClaimDue` in `stack/pass.go` remembers only the last 16.

**Fix.** A due time is refused if it is older than all 16 that the log remembers, and over 5 minutes old by the home's clock. The first condition alone would stop all calls after a clock had run ahead for 16 minutes.

**Cost.** None.

**Test.** `TestADueTimeThatWasForgottenIsNotCalledAgain`. The find was `schedule_repeats_after_pause`.
