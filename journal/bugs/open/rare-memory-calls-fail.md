# `MREMAP_DONTUNMAP` and `SHM_REMAP` fail, and after a wake so does `mremap` on what is taken for V8's heap.

Status: open. Rank C.

**Found by** a model that listed the manual's limits.

**Cause.** The pager cannot follow these calls, so they are [refused and change nothing](../../../docs/compatibility.md#memory-calls).

**Tried.** Holding each until its pages were loaded [let signals interrupt calls](../fixed/held-calls-interrupted.md) that Linux never interrupts.

**Test.** `TestCallsThatCannotBeFollowedFailAlikeUnderSignalsAndChangeNothing`, of which their success is expected to fail.
