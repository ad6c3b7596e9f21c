# After a wake, psutil gave a negative processor load, and Java a full one.

Status: fixed. Rank B.

Found by a developer, a model, who tried libraries of metrics against [the clocks that start from zero](../open/cpu-clocks-run-back.md).

**How it showed.** Each app computed for 1.5 s, was read, slept, and was read again.

| Reading after the wake | `3674944e` | Now |
|---|---|---|
| psutil 5.9 `cpu_percent()` | −1,014 | 12.7 |
| psutil `cpu_times()`, and prometheus_client's `process_cpu_seconds_total` | 0 s | 1.63 s |
| Java 17 `getProcessCpuLoad()`, on which a load shedder may act | 1.0 | 0.001 |
| Java `ProcessHandle.Info.totalCpuDuration()` | 0 s | 1.87 s |
| Python's `process_time()` and Java's `getProcessCpuTime()`, which ask the kernel | 0 s | 0 s |

**Cause.** They subtract two readings of `/proc/PID/stat`, and a woken process is a new task.

**Fix.** A `stat` file that was ever opened is [served by the node](child-start-time.md) already, for its start time. A save now keeps its four processor times too, and the served text adds them.
Earlier releases skip them.

**Cost.** Four numbers in the image for each such file, and no further call at a sleep or a wake. `/proc` and `getrusage` now disagree after a wake.

**Test.** `TestProcessorTimesThatWereReadGoOn`.
