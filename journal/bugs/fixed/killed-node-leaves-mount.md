# A node that was killed in a wake could leave a dead mount.

Status: fixed. Rank C.

**Found by** `TestANodeDiesInTheMiddleOfAWholeLoad`, which once could not remove its folder.

**Cause,** by reading. The helper removes a dead node's mounts when the node's first thread has gone. Another can then still be inside `mount`.

**Fix.** It looks again once the node's descriptors have closed. The first look stays, since a thread may be waiting for a volume.

**Test.** `TestAMountThatADyingNodeFinishesIsRemovedToo`.
