# CPU clocks start from zero at each wake.

Status: open. Rank B.

`time.process_time()` went from 1.5 s to 0 over a sleep. A woken process is a new task, and Linux has no way to give it a past.

| Way | Result |
|---|---|
| `clock_settime` as root | Tried: `EINVAL` for the two named clocks, and `EPERM` for a clock made from a pid |
| A time namespace | Tried: `EINVAL`. It shifts only the monotonic and boot clocks |
| Spin until the count is reached | A wake would take as long as the app has ever computed |
| Answer `clock_gettime`, `getrusage` and `times` from the node | Each call, which collectors and profilers make often, becomes a round trip that a signal can fail. `/proc` would still differ |

`docs/compatibility.md` states it. CPU timers keep their time left, which `TestTimersGoOn` checks.
`TestTheCPUClockGoesOnAfterASleep` is expected to fail.
