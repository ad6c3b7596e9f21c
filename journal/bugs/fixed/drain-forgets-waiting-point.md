# After a drain, nobody uploaded a sleeping app's waiting point for ten minutes.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** The store was away while an app wrote, slept and had its home drained. Half a minute after the store was back no node showed any lag, and a restore had one row of 100. After a move, `status` showed point 0 for as long as a slow upload took.

**Cause.** The node that answers for a stack looked at it only for a new point, or at its survey. A change of replicas was neither. And what the store has was published only when an upload ended.

**Fix.** Each replica looks when the replicas change, and when its copy arrives. What the store has is published before an upload begins, and a node that is asked for the status of a stack which another uploads reads it from the store.

**Tests.** `TestAPointThatWaitsIsUploadedAfterItsHomeIsDrained`.
