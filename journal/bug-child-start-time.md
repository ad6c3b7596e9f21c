# Processes have new start times after a wake, so a library that knows them by those, such as psutil, takes them for others.

Status: partly fixed. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** `destroyForcibly()` did nothing.

**Cause.** The JVM signals a process only if its start time is the one that it remembers, and a restored process has a new one.

**Fix, for Java.** A save waits while a JVM has a child, and then stops the app cleanly (`engine/capture/passing.go`). So a Java app that keeps a child boots at each wake.

**Still open.** Other programs that remember a start time, as psutil does, take the process for another. Nothing sets that time. A time namespace shifts it, but by the boot clock's offset,
which is one for all processes, while all restored ones start together. Nor can a save see what a program remembers.

**Test.** `TestAChildOfJavaPutsOffTheSave`. The find was `java_cannot_stop_child`. `images/start_time_changes.py` in `test/known` is expected to fail.
