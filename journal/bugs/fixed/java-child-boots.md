# A Java app that kept a child process lost its memory at every sleep, and booted at its wake.

Status: fixed. Rank C6.

Found by a tester of the engine's fixes, a model. It came with [a fix](../fixed/child-start-time.md), and is not in `5369cf9`.

**How it showed.** 5 wakes of 5 were boots. Its cache and data were kept.

**Cause.** It was stopped on purpose: woken from an image, it could not stop that child, and would not be told.

**Fix.** Its processes now [keep their start times](../fixed/child-start-time.md), so the refusal is gone.

**Test.** `TestStartTimesThatWereReadAreKept`. The finds were `java_child_boots` and `java_cannot_stop_child`, and both now pass with a wake from the image.

The test for Java and psutil is now `TestStartTimesThatWereReadAreKept`.
