# CPU clocks start from zero at each wake.

Status: partly fixed. Rank B.

`time.process_time()` went from 1.5 s to 0 over a sleep. A woken process is a new task, and Linux has no way to give it a past.

| Way | Result |
|---|---|
| `clock_settime` as root | Tried: `EINVAL` for the two named clocks, and `EPERM` for a clock made from a pid |
| A time namespace | Tried: `EINVAL`. It shifts only the monotonic and boot clocks |
| Patch the vdso to add the past | Built in a program of its own, with a past of 1 s. `clock_gettime` said 1.003 s, but `getrusage` and `times` 0, as they do not pass the vdso. Worse, a CPU timer with a deadline 50 ms ahead fired after 1,050 ms. Today it is on time |
| Trap the calls with seccomp, and add the past in a `SIGSYS` handler | Built likewise for `times`, which then had its past, in 4.6 µs against 0.7. A caller that had blocked all signals, as worker threads do, was killed |
| Spin until the count is reached | A wake would take as long as the app has ever computed |
| Answer `clock_gettime`, `getrusage` and `times` from the node | Each call, which collectors and profilers make often, becomes a round trip that a signal can fail. `/proc` would still differ |

`docs/compatibility.md` states it. CPU timers keep their time left, which `TestTimersGoOn` checks.

**Why no fix is possible.** Linux has no call that sets these clocks, answering from outside breaks programs, and no save can see who has read one.

**What is mended.** Node's `process.cpuUsage()`, by its shim, and [the times in `/proc/PID/stat`](../fixed/processor-load-is-wrong.md), which psutil, prometheus_client and Java's gauge of load read.
`clock_gettime`, `getrusage` and `times` remain.

**Tests.** `TestTheCPUClockRunsAfterASleep`. `TestTheCPUClockGoesOnAfterASleep` is expected to fail.
