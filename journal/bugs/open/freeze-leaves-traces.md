# A freeze can, rarely, undo a thread's `sched_setaffinity`, cut a blocking write, or leave `EINTR` in a call.

Status: open. Rank B.

**Found by** [a tester of the engine](../../runs/breaking-engine.md) and the developers, all models.

| How it shows | Cause |
|---|---|
| A choice of processors is lost, once in 6,500 freezes of a thread that does nothing else | The node [pins a thread to look at it](../../design/stopping-outside-transfers.md), and Linux cannot exchange a mask in one step |
| A write is cut on a node without real-time threads | The thread can run between the look and the stop |
| A freeze that is given up leaves `EINTR` in a thread that was blocked for over 150 ms, if another thread has just then slipped from its hold or died | Only the end of the tracing thread frees that other one |

**Fix, for the third.** It used to take no other thread. The tracing thread now stays with a blocked thread after the freeze's caller has gone, and puts its call right. That costs a poll every 20 ms meanwhile.
The first version stayed with any thread that had not stopped. But a thread in an `exec` can lose its request to stop, and every later freeze then failed.

**Attempts.** That design has the trials: without the pinning, 82 of 16,494 stops cut a write, which is worse. The first cannot be mended afterwards, since the node's mask has replaced the thread's choice without a trace.

**A cpuset in place of the mask** would leave the thread's choice alone, as Linux 6.2 and later remember it. We narrowed one to a single processor and widened it again, 2,000 times, beside a thread that kept choosing.
113,352 of its 2.7 million calls failed with `EINVAL`, since a choice must meet the cpuset, and each hold took 270 µs. That is far worse than one lost choice in 6,500 freezes.

`TestAFreezeThatIsGivenUpFailsNoCallOfAThreadThatStayedBlocked` shows the fix.

**Plain Linux does nearly the same.** `SIGSTOP` cut a write at 65,536 of 200,000 bytes, and gave `EINTR`. The lost choice of processors has no such twin, but changes only where a thread runs.

**Tests.** `TestFreezesAllButNeverUndoAThreadsChoiceOfProcessors`. The last assertion of that test is expected to fail.
