# A Java app that keeps a child process loses its memory at every sleep, and boots at its wake.

Status: open. Rank C6.

Found by a tester of the engine's fixes, a model. It came with [a fix](bug-child-start-time.md), and is not in `5369cf9`.

**How it showed.** 5 wakes of 5 were boots. Its cache and data are kept.

**Cause,** from reading. It is stopped on purpose: woken from an image, it could not stop that child, and would not be told.

**Test.** `images/java_child_boots.py` in `test/known`, expected to fail.
