# A scheduled call is cut after 15 minutes, and its work is frozen.

Status: fixed. Rank C8.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** A handler of 950 s failed at 15m0s, and the stack slept.

**Cause.** `callTimeout` in `stack/schedule/schedule.go`. A client's request has no such limit.

**Fix.** The time limit is gone. It also bounded how many calls a hung handler could pile up, so now a path's oldest call is cut when it has over 16 unanswered.

**Cost.** A handler that never answers keeps its stack awake, as it does for a client.

**Test.** `TestACallIsCutOnlyOnceItsSuccessorsPileUp`. The find was `long_scheduled_call_cut`.
