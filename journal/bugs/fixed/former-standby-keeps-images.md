# A replica that had once been a stack's standby kept its spent images for good.

Status: fixed. Rank C.

Found by a developer, a model, by reading, while a third copy for first wakes was built.

**How it showed.** When a standby lags or is away at a sleep, as in every roll, the copy goes to the other replica. A `move` to the third replica does the same: two sleeps later all three real nodes still held 53 MB, and with the fix two do. Only a holder's next copy or seal removed old images, so one of the two kept a whole image that could never run:
1.4 GB for a stack of the reference's size, and up to half as much disk again for a node's images. Nothing removed it until the replica left the node.

**Fix.** After a copy to the standby, the home asks the remaining replica what it has. If that is more than the seal names, the home has a quorum confirm that the stack sleeps, and then names what is to go.
The order matters: an image that was there before a confirmed seal is in that seal or spent, while one that a lagging replica's own log does not name may be the newest. So the replica decides nothing by its own state.
A tester, a model, pointed out that to confirm can take the lead of the log. So a home that knows of a later claim does not try.

**Cost.** One small call after each sleep. A replica that becomes the standby again gets the whole image, and not only the pages that changed.

**Test.** `TestAFormerHolderDropsOnlyImagesThatCanNeverRun`.
