# In half an hour of mixed faults, one held job ran 25 s late, and one request got 502 during `prepare-reboot`.

Status: closed. Rank C9.

**Found by** the checker of the core's tester, a model, in one run on `ea241a4` that a developer started. It began with a rolling upgrade from `5369cf9`, and had 119,752 calls and 77,561 acknowledged writes. None was lost, doubled or stale.

| | |
|---|---|
| The job | An app held itself awake for 8 s of work, and an operator's `sleep` came 2 s into that, while another node was away for an old disk. The work ended 33 s after it began, in the same process |
| The request | One write over HTTP/2 got 502 after 10 ms, a second into `prepare-reboot` and 111 s into the run. No fault was in force |

**Cause.** Not known: neither has been traced or repeated. The same checker saw neither at `69705a9`, so either may come from a later fix.

**Test.** The 502 fits [a fault that is fixed](../fixed/stop-cuts-slow-request.md). `TestPlannedSteps` now prepares reboots, and fails if a request that has reached its app is broken off. `tidelab chaos --varied` checks jobs.

**Closed** without a trace of either cause, since the life cycle has been rebuilt and [neither repeated](../../runs/mid-round-check.md) on `0cdd2975`. Nine prepared reboots and 45 restarts gave no 502 in 218,235 requests. A later run had some at the end of a stop, which are [filed apart](../open/starved-hand-over-refuses.md).
Of 203 jobs, 197 met a forced sleep, a planned step or a fault, and none was late. That check allows a job 14 s after a forced sleep or a planned step, and 10 s after a fault, so one that waits for a node's return would pass.
