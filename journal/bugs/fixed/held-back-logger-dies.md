# A Node app that logged over 4 MB a second ran out of memory.

Status: fixed. Rank B.

**Found by** a tester, a model. It came with [the limit on output](output-escapes-cpus.md), and no release has it. At 14 MB a second, an app with 512 MB aborted after 20 s.

**Cause.** The node read slowly so that the writer would wait. Node does not wait for a pipe: it queues the lines in its heap.

**Fix.** No writer is held back. What cost the node a core was the work on each line, so that is now left out for output that is dropped, and the search for advice has the old limit.
The special cases for a writer that is held back, in the idle check and the freeze, went with it.

**Cost.** Reading costs the node about what writing costs the app. One with `--cpus 0.1` that prints without end costs 0.23 of a core in all. That was 0.08 with the limit, and 1.01 before it.

**Tests.** `TestAFloodOfOutputHoldsNobodyBack`, `TestAFloodOfOutputIsNotSearchedForAdvice` and `TestDroppedOutputIsOnlyCounted`.
