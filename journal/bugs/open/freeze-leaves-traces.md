# A freeze can, rarely, undo a thread's `sched_setaffinity`, cut a blocking write, or leave `EINTR` in a call.

Status: open. Rank B.

**Found by** [a tester of the engine](../../runs/breaking-engine.md) and the developers, all models.

| How it shows | Cause |
|---|---|
| A choice of processors is lost, once in 6,500 freezes of a thread that does nothing else | The node [pins a thread to look at it](../../design/stopping-outside-transfers.md), and Linux cannot exchange a mask in one step |
| A write is cut on a node without real-time threads | The thread can run between the look and the stop |
| A freeze that is given up leaves `EINTR` in a thread that was blocked for over 150 ms | It never stopped, so its call could not be put right |

**Attempts.** That design has the trials: without the pinning, 82 of 16,494 stops cut a write, which is worse. Nothing more was attempted.

**Test.** `TestFreezesAllButNeverUndoAThreadsChoiceOfProcessors` has an assertion for the first, which is expected to fail now and then. The others have none.
