# The node's PHP forgot every session at once.

Status: fixed. Rank B.

**Found by** a tester, a model, at `a942fbd6`.

**Cause.** Debian's PHP saves them in `/var/lib/php/sessions`, which the sandbox lacked.

**Fix.** That is a link to `/tmp`, PHP's own default. They last through sleeps, and end with a boot.

**Test.** `TestSmallThingsThatUsersExpect`.
