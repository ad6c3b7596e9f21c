# A draft, or its copy, used up the time of an orderly stop that would have fitted without it.

Status: fixed. Rank B.

**Found by** a tester, a model, on capped disks. `53947997`, which made no drafts, kept everything.

**How it showed.** An app that kept changing its heap, and whose save took 24 s of a grace of 40, booted with an empty cache. So did an idle one whose copy took 32 s of 50.

**Cause.** The first round could take seven eighths of the grace, on the belief that what it writes is needed in any case. That is false for pages that change again.
And a draft's copy was cut off at half time, which drops all of it, so the last copy began from nothing.

**Fix.** A draft and each of its copies count their pages. Where the order has a deadline, one whose pace shows that it will not end in time is called off after about 2 s: the first round must end within a third of the time, and a copy within half.
A slow standby is so passed over for the next at once. A drain has no deadline, and drafts as before.

Counting the bytes that reach the disk was rejected, since pages that pack well or have not changed would look slow. Keeping a cut copy would need a way to name half an image, and would not help a heap that changes.

**Cost.** A stack whose save needs over a third of the grace has its requests held for all of it, even if its heap rests.
One case is still worse than without drafts: a heap that changes whole, with a quick save and a far slower copy, loses the time of that save and a few seconds.

**Test.** `TestADraftThatCannotEndInTimeIsCalledOffAtItsStart`.
