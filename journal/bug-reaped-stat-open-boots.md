# An app with Java or psutil boots after its next sleep if it holds open the `/proc/PID/stat` of a child that it reaped after a wake.

Status: open. Rank C6.

**Found by** a tester of the engine's fixes, a model. It came with [the fix for start times](bug-child-start-time.md). With `5369cf9` the same app woke from its image, but only because the rebuild's own helper had that pid.

**How it shows.** The app sleeps by a clean stop, and `status` says that an open file in `/proc` belongs to a process that has ended. Its data is whole.

**Cause.** A wake opens each file again by its path, and a reaped process has none. So far only the message was mended, and the node no longer touches that file, which it serves itself.

**Test.** `images/reaped_stat_open_boots.py` in `test/known`, expected to fail.
