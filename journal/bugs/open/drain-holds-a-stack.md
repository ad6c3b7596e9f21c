# A drain that meets a sleep and a move of one stack can hold its requests for almost 7 s.

Status: open. Rank C.

**Found by** a tester, a model, in [the check of `fc8ec4ca`](../../runs/promises-at-fc8ec4ca.md). It showed once, with seed 14891, and broke `wake-time`.

**How it showed.** The busiest stack answered nothing for 6.5 s. 383 calls took over 0.5 s, and the slowest 6.9 s. None got a 502 or a 503. No fault was in force, and no second was starved. Another node had been wiped 16 s before.

| Time | Step |
|---|---|
| 12:08:26.0 | A sleep of the stack is ordered, and a drain of n5 begins |
| 12:08:27.0 | Requests begin to wait. A backup is ordered |
| 12:08:28.8 | A move to n2 is ordered, to which the drain is taking the replica |
| 12:08:33.3 | n5's copy of the database's image to n2 fails, with "no use for an image" there, and so does the move |
| 12:08:33.4 | The drain has moved the replica. The stack wakes from its images in under 0.1 s |

**Cause.** Not traced. The wake's `Server-Timing` has 4.5 s of `lookup` and 6.4 s of `held`, so the wait came before the restore.

A refused move [used to change a drain's standby and its requests' deadline](../fixed/orders-change-each-other.md). That may have been the cause, but it is not shown.

**Test.** `TestADrainThatMeetsASleepAndAMoveHoldsRequestsBriefly` simulates the three steps, without the backup or a new replica. It has not shown the bug.

**On real nodes.** Four nodes, and an app with 33 requests a second. Thirteen rounds each ordered a sleep, a drain, a move and at times a backup, at random within 2 s. No request failed, nothing booted, and the longest wait was 0.8 s. No node had been wiped before.
