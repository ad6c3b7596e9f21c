# An app could stay on a home that is short of disk, where its writes fail, for ten minutes after it last left that node.

Status: fixed. Rank C.

**Found by** [a tester of the rules for short disks](../../runs/testers-of-cc730220.md#short-disks), a model.

**How it shows.** After it has left a node once and come back, a second shortage there stored 0 of 149 new files. A hand-over that was aimed at a dead node waits a minute. And for two minutes after a hand-over, `move` back to that node fails.

**Cause.** `leaveIfShort` in `stack/giveway` lets a stack leave a node once in ten minutes, since its images may make the next home short.

One whose volatile cache does not fit [no longer stays](../fixed/short-home-empties-cache.md#later).

**Fix.** An awake stack whose writes are refused, or about to be, rests only a minute. It still leaves only for a replica with room, in a quorum that has clearly more.

**Cost.** An app that makes each home short in turn may move once a minute. The minute after a failed hand-over, and the two in which a stack cannot move back, stay.

**Test.** `TestAStackWhoseWritesAreRefusedRestsOnlyAMinute` covers the rule. The tester's case was not run again on real nodes.
