# Java cannot stop a child process that it started before a sleep.

Status: open. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** `destroyForcibly()` did nothing.

**Cause,** from reading. The JVM signals a process only if its start time is the one that it remembers, and a restored process has a new one.

**Test.** `images/java_cannot_stop_child.py` in `test/known`, expected to fail.
