# After a wake, an app that keeps reading `/proc/PID/stat` costs its node processor time outside the app's `--cpus`.

Status: open. Rank B.

**Found by** a tester of the engine's fixes, a model. It came with [the fix for start times](../fixed/child-start-time.md).

**How it shows.** An app with a twentieth of a processor read its own file without pause. The node spent 0.12 of a processor on it after a wake, and 0.006 before.

**Cause.** The node serves those files through FUSE, on its own threads. The app's limit slows its reads, so the cost is a multiple of that limit.

**No fix was tried.** The server would have to run in the stack's cgroup, which takes a process of its own for each such app.
Pacing its answers was considered. That would lower the multiple and still charge nothing, and it would keep an app waiting in calls that a sleep must interrupt.

**Test.** `images/stat_reads_escape_cpus.py` in `test/known`, expected to fail. The node took 0.17 to 0.18 of a processor, against a limit of 0.05. Its app only maps a file with the name of psutil's library, which is what the node looks for.
