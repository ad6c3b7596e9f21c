# `restore-cluster` failed for an app whose nodes had all been removed.

Status: fixed. Rank C.

**Found by** a tester, a model, as 2 failures among 48 apps. With three of six nodes lost it came again, for 3 of 48.

**How it showed.** After `remove` and `recover --all`, the restore said "node unreachable" and "try again", each time.

**Cause.** The app had no copy to recover, but still had its name. `destroy --lost` freed that, but also kept the app and its domains out of a whole restore.

**Fix.** The restore of that very app frees the name, with no note of a destruction. Every node that may have a copy must be removed, or say that it has none.

**Test.** `TestAWholeRestoreBringsBackAnAppWhoseNodesWereAllRemoved` in `test/ops`, with the tag `long`.
