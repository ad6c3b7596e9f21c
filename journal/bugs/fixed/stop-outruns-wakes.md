# An orderly stop with 300 awake stacks handed them over faster than they woke, and requests were refused.

Status: fixed. Rank C.

**Found by** a developer, a model, in [the first such run](../../runs/neighbours-and-stops.md): 23 of 1,453 requests got 503, with "37 stacks are ahead".

**Cause.** The turns bound how many stacks save at once, and end with the copy. Nothing looked at the wakes that follow, so their queue grew on both other nodes. The stop had used 19 of its 80 s.

**Fix.** A stack that has its turn keeps its door open while the next home's wakes queue for over 200 ms. It waits 2 s at most, and only in the first half of the stop's time, so a node that is busy for other reasons cannot use that up.
An earlier release does not answer the question, and is not waited for.

**Cost.** One more call for each stack that leaves.

**Test.** `TestAStackKeepsItsDoorOpenWhileTheNextHomesWakesQueue`, in the simulation.
