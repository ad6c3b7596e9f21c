# A thousand spent files in `/tmp/tidewell` silently hid a wake or a hold.

Status: fixed. Rank C.

**Found by** a tester, a model. `62b2aab3` has it too.

**Cause.** The node read the first 1,000 names, and took the rest for absent.

**Fix.** It reads 10,000. With more the stack stays awake, and `status` says why. Reading without a bound would let a tenant spend the node's time, and the files are the app's to delete.

**Cost.** An app that never removes them stops sleeping at that number.

**Test.** `TestSpentWishesHideNoOther`.
