# In half an hour of mixed faults, one held job ran 25 s late, and one request got 502 during `prepare-reboot`.

Status: open. Rank C9.

**Found by** the checker of the core's tester, a model, in one run on `ea241a4` that a developer started. It began with a rolling upgrade from `5369cf9`, and had 119,752 calls and 77,561 acknowledged writes. None was lost, doubled or stale.

| | |
|---|---|
| The job | An app held itself awake for 8 s of work, and an operator's `sleep` came 2 s into that, while another node was away for an old disk. The work ended 33 s after it began, in the same process |
| The request | One write over HTTP/2 got 502 after 10 ms, a second into `prepare-reboot` and 111 s into the run. No fault was in force |

**Cause.** Not known: neither has been traced or repeated. The same checker saw neither at `69705a9`, so either may come from a later fix.

**Test.** The 502 fits [a fault that is fixed](../fixed/stop-cuts-slow-request.md). `TestPlannedSteps` now prepares reboots, and fails if a request that has reached its app is broken off. The late job has no test, since the simulation has no schedules.
