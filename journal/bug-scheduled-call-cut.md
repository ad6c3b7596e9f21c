# A scheduled call is cut after 15 minutes, and its work is frozen.

Status: open. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** A handler of 950 s failed at 15m0s, and the stack slept.

**Cause,** from reading. `callTimeout` in `stack/schedule/schedule.go`. A client's request has no such limit.

**Test.** `jobs/long_scheduled_call_cut.py` in `test/known`, expected to fail.
