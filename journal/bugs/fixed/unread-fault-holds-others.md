# One slow read stopped every other thread of a process at its next fault, discard or fork.

Status: fixed. Rank C.

Found by a tester, a model, in [the change that serves faults unread](../../design/faults-beside-copies.md). No release has it.

**How it showed.** With one read in 100 taking 0.6 s, a thread that only called `madvise` waited 602 ms in 3 of 25 wakes. Before the change it never waited over 1 ms.

**Cause.** A second worker would only have woken for the unread fault's own message, so none watched the process until that fault had its answer. The limit of 20 ms was looked at only when the next fault was glimpsed.

**Fix.** A timer has the process watched again after those 20 ms. The tester's script then showed no such wait in 50 wakes.

**Test.** `TestAnUnreadFaultWhoseReadHangsLeavesAWorkerForOtherThreads`.
