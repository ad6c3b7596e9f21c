# When all nodes were stopped together, an awake app could lose its cache

Status: fixed. Rank C5.

Found by the tester of the core, a model. `5369cf9` has it too.

**How it showed.** After `SIGTERM` to three nodes of three, Redis was empty in 2 runs of 6. No row was lost.

**Cause.** Nodes that had no awake stack exited at once, so the home had no quorum to flush and seal.

**Fix.** A node that has handed its own stacks over asks the homes of the other awake stacks that it holds whether they are stopping too, and stays until theirs are asleep or its grace ends. It waits half a second before it asks,
since signals do not arrive at one instant.

With signals 0.7 s apart, apps still booted after 7 of 13 stops. So a node whose exit would end an awake stack's quorum, since another replica is gone or is stopping too, now waits 5 s for the home's signal.
A stack with two replicas is left out, or each restart in a cluster of two would pay that. Stops that are further apart still take the quorum away first, which is a fault like any other.
Having the home put the stack to sleep then was weighed: it cuts streams that outlast a short outage, and the next request wakes the stack again.

On three real nodes, stopped 0.7 to 4 s apart, an app that writes booted after 3 of 4 stops before, and after none of 4 now. An idle one booted after 4 of 41 now, and none of 3 before.
In the two of those that were traced it had been saved, but at the next start a replica claimed it before its home, which alone had the image, was ready. Nothing waits for a node that is still starting.

**What this could harm.** Two nodes might wait for each other, but each says no once its own stacks are done; three real nodes with an awake app each stopped in 2 to 3 s. A rolling restart might wait for a busy home, but only one that is stopping counts.
An earlier release does not know the question, which counts as no.

**Cost.** A stop takes half a second longer if the node holds a stack that is awake elsewhere, and 5 to 9 s if that home is silent or the quorum would end.

**Tests.** `TestNodesThatStopSecondsApartLetTheHomeSaveItsStack`, `TestNodesThatStopTogetherLetTheHomeSaveItsStack` and `TestANodeThatStopsAloneDoesNotWaitForAnAwakeStack` in `internal/lab/sim`. A first version looked only at the wake, and passed without the fix: a seal alone commits after the restart.
