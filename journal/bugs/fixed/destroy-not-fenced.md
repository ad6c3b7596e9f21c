# A node that had been paused or cut off could delete a live app from every replica.

Status: fixed. Rank A.

Found at `5369cf9` by a tester of the operator's tools, a model (`ops1/first_deploy_undone_later.py`, `ops1/failed_destroy_kills_later.py`).

**How it showed.** A home was paused in an app's first deploy. The deploy was repeated, succeeded on the other two, and the app took writes. The home resumed, cleaned up
after "its" failed deploy, and the app was gone. Nobody had run `destroy`. Likewise a `destroy` that failed on a cut-off home deleted the app when the cut healed, after more acknowledged writes.

**Cause.** Destruction was the one change to a stack that did not go through its log. A replica marks itself destroyed with no quorum, and tells the others until they have
obeyed. The clean-up decided "never deployed" from its own copy of the state.

**Fix.** The owner first commits a seal that is marked as the last. A later epoch fences it like any record, and no node claims a stack that has one. Only then are replicas deleted.
The owner confirms its epoch before it appends the seal, so that one which is cut off leaves nothing that could commit later. The mark is a field of the seal and changes no verdict:
a claim must name the seal's revision, so its node has seen the mark. A new kind of record would have stopped replicas of `5369cf9`.

**The exception.** Full disks commit nothing, and `destroy` is how they are emptied. So if the seal fails while a quorum answers and none of it has gone on, an explicit `destroy` deletes as before.
A cut in the instant after that check still leaves a deletion that finishes later, and its error says that the app is destroyed. The clean-up after a first deploy has no such exception.

**Cost.** A destroy takes a claim and a commit. During a rolling upgrade an old node can still claim a stack that has the mark.

**Tests.** `TestADestroyThatFailedDeletesNothingLater`, `TestAPausedHomeDoesNotUndoAFirstDeployThatHasSinceSucceeded`.
