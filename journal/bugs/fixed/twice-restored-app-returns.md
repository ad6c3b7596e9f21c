# An app that was lost and restored twice came back after its `destroy`, with its oldest data.

Status: fixed. Rank B.

**Found by** the tester of the operator's tools, a model, at `004b184f`.

**Cause.** `destroy` noted the end of the stack that the app was restored from, but not of the one that that was restored from. The archive still had it as lost.

**Fix.** It follows the origins to the first. The loss that takes an app can take the shard with its origin too, so the roster keeps the origins, and a restore puts them back.

**Missed at first.** Only the cluster's own roster was asked, so the app still came back from the lineage two clusters back.

**Cost.** During a restore each node reads the roster every 2 s.

**Test.** `TestAnAppThatWasRestoredTwiceStaysDestroyed` and `TestADestroyedAppStaysOutOfARestoreFromTwoClustersBack`, with the tag `long`.
