# After a wake, an app that keeps reading `/proc/PID/stat` costs its node processor time outside the app's `--cpus`.

Status: open. Rank C.

**Found by** a tester of the engine's fixes, a model. It came with [the fix for start times](../fixed/child-start-time.md).

**How it shows.** An app with a twentieth of a processor read its own file without pause. The node spent 0.12 of a processor on it after a wake, and 0.006 before.

**Cause.** The node serves those files through FUSE, on its own threads. The app's limit slows its reads, so the cost is a multiple of that limit.

**Attempts.** To be charged, the server would have to run in the stack's cgroup, which takes a process of its own for each such app.
We built pacing instead, in proportion to `--cpus`, and dropped it. On three busy processors the node settled at 0.11 of one without it, and at 0.045 with 50 requests a second.
Ten seconds after the wake it took 0.11 without, 0.087 at 250 requests a second, 0.074 at 50, and 0.047 with no reads at all. So to matter, pacing must hold an app to some 20 reads a second
for each twentieth of a processor, which would stall one that lists its processes. It still charges nothing, and a signal must end the wait, so an app with a fast timer escapes it.

**Test.** `images/stat_reads_escape_cpus.py` in `test/known`, expected to fail. The node took 0.17 to 0.18 of a processor, against a limit of 0.05. Its app only maps a file with the name of psutil's library, which is what the node looks for.

**It is a matter of accounting, and no wrong answer.**
