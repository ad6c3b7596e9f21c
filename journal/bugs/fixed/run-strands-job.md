# A job that a command queued waited for a visitor, if the app had slept by a clean stop.

Status: fixed. Rank B.

**Found by** a tester, a model, with RQ.

**Cause.** A command woke the app only from an image. With no workers to ask, the node saw no work and let the stack sleep.

**Fix.** A command brings up an app whose queue the node reads through its workers, as a tunnel does. A release that was recorded without a start stays unstarted.

**Test:** `TestACommandBootsTheWorkersOfAnAppWithoutAnImage` in `test/e2e`.
