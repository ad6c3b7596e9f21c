# After one stack had left a stalled disk, a stall of 2 s booted the next; and all requests of a stall ended as 502.

Status: fixed. Rank B.

**Found by** a tester, a model, who froze the file system beneath a home's disk.

**How it showed.** The disk stalled for 5 s, and one app left, as promised. Ten seconds later it stalled for 2 s: another app booted elsewhere, and over 30 of its requests got 502.
In any stall that a stack left, the home went on sending requests to the app for all 4 s. That most likely explains the 122 502s of [a fleet's run](../../runs/fleet-share-of-d6f80b0b.md).

**Cause.** For 30 s after a stack had left, a crowd waited only 1 s, however well the disk had worked since. And nothing told admission that the log stood still.

**Fix.** The shorter wait is gone. Once a step of the home's log has taken half a second while the others commit, and the stack would leave if that went on, new requests are held.
They go on when the log moves, are served by the next home, or get a 503 that is safe to repeat. Nothing is held when all disks stall, since the stack then stays, and some requests need no disk.

**Cost.** On a disk that stays slow each stack waits its own 4 s. In a stall of the home's disk, requests that need no disk wait too.

**Tests.** `TestNewRequestsAreHeldOnlyWhileTheHomesLogAloneStandsStill` and `TestEachStallGetsItsWholePatience`.
