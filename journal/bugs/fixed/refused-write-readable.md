# On a busy node, a write that a full volume had refused could still be read.

Status: fixed. Rank B, known 12.

**Found by** a developer, a model, by reading. It has not been seen on a real node.

**Cause.** The kernel copies a write into the page cache before it asks the mount, so the mount drops refused pages before it answers. A last, partial page may be locked by the writer until that answer,
and then is not readable anyway. The mount told the two apart by giving the drop 50 ms. A drop that had merely not got a processor looked the same, and the refusal went out first.

**Fix.** The drop runs on a known thread, and the mount stops waiting only when ten looks in a row, over 50 ms, find that thread in uninterruptible sleep. Time spent runnable does not count.
Another thread that reads during the refused call can still see its bytes, as the kernel offers no way to prevent that.

**Cost.** None, outside refused writes.

**Test.** `TestADropThatIsOnlySlowIsWaitedFor`. It shows the waiting rule, not a starved node.
