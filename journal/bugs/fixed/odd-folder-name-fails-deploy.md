# A folder whose name was not UTF-8 failed the deploy with "invalid argument".

Status: fixed. Rank C.

**Found by** two testers, models.

**Cause.** Go's `io/fs` takes only such names.

**Fix.** Packing opens folders through the root itself. At first the searches for a site's secrets still passed over such folders, which a second tester found.

**Test.** `TestSmallThingsThatUsersExpect`.
