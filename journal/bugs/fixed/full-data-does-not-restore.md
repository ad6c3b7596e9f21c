# The backup of a full `/data` could not be restored under the same limit.

Status: fixed. Rank C.

**Found by** a tester, a model, at `a942fbd6`.

**Cause.** The restore's own folders counted too.

**Fix.** The check allows 1 MiB for them.

**Test.** `TestSmallThingsThatUsersExpect`.
