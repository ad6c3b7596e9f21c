# The node's PHP deletes no old session, so they slow wakes, and at about 65,000 fill `/tmp` until a boot.

Status: open. Rank C.

**Found by** a tester, a model, of [the fix that keeps them](../fixed/php-sessions-lost.md).

**Cause.** Debian turns PHP's own sweep off and leaves it to cron, which no stack runs. An app can set `session.gc_probability`.

**Not attempted.** Turning the sweep on for all would also delete the sessions that an app keeps in `/data`.

**Test.** `TestSmallThingsThatUsersExpect`, of which an old session's removal is expected to fail.
