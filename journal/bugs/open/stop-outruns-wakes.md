# An orderly stop with 300 awake stacks handed them over faster than they woke, and requests were refused.

Status: partly fixed. Rank C.

**Found by** a developer, a model, in [the first such run](../../runs/neighbours-and-stops.md): 23 of 1,453 requests got 503, with "37 stacks are ahead".

**Cause.** The turns bound how many stacks save at once, and end with the copy. Nothing looked at the wakes that follow, so their queue grew on both other nodes. The stop had used 19 of its 80 s.

**Fix.** A stack that has its turn keeps its door open while the next home's wakes queue for over 200 ms. It waits 2 s at most, and only in the first half of the stop's time, so a node that is busy for other reasons cannot use that up.
An earlier release does not answer the question, and is not waited for.

**Cost.** One more call for each stack that leaves.

**Still open.** Two of three runs then refused nothing, but so did one of two before, as the machine's other load varied. In the third the stop slowed to 36 s, and 141 requests were refused all the same.
A stack is woken by its next request, which came up to 10 s after it had left. So the queue shows too late how much is owed.

**Tried.** The next home noted each stack that was coming, and let its wake queue without a limit. With 0.4 of a core for each of the two others that was far worse: 1,955 requests failed and 67 caches were emptied, against 892 and none with neither change.
Claims timed out on both nodes, and nothing recovered. It was taken out.

**To try.** Let such a wake wait *ahead* of its claim, with the entry holding its request. Or wake a busy stack as part of its turn, which closes the loop.

**Tests.** `TestAStackKeepsItsDoorOpenWhileTheNextHomesWakesQueue`, in the simulation. `load/stop_outruns_wakes.py` in `test/known` is expected to fail.
