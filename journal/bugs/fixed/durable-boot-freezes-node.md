# The boot of a durable Redis could freeze its whole node until it was killed.

Status: fixed. Rank C. It was never released.

**Found by** a tester, a model, in a record under faults. A node took connections and answered none for five minutes.

**Cause.** The mending of a torn file opened it in the process that serves the volume. Go's `epoll_ctl` on a new file keeps its processor while FUSE asks the server, and a collection that begins then stops that server for good.
The mending's tests used a plain folder, so they could not show it.

**Fix.** It runs in a process of its own, by the same code as the work on persisted folders. That costs one more process for each such boot.

**Test.** `TestANodeBootsManyDurableCachesWhileItCollectsGarbage`.
