# What an earlier node could not do was refused without a word about upgrading.

Status: fixed. Rank C.

**Found by** testers of builds and of points, models.

**How it showed.** A build, a site or a `mark` got `unknown field`, or a 404 with advice to check the address.

**Cause.** The refusal is worded by the earlier release, which does not know the call.

**Fix.** The client knows both answers, and adds that the node or the app's home must be upgraded.

**Test.** `TestWhatAnEarlierNodeCannotDoIsRefusedWithAdviceToUpgrade`.
