# Expired sessions of the node's PHP that hold data pile up to 60,000, and slow wakes.

Status: partly fixed. Rank C.

**Found by** a tester, a model, of [the fix that keeps them](../fixed/php-sessions-lost.md).

**Cause.** Debian turns PHP's own sweep off and leaves it to cron, which no stack runs. An app can set `session.gc_probability`.

**Fixed.** At about 65,000 they filled `/tmp`. The node now sweeps it each minute and before each sleep. Of sessions that are neither locked nor used within 24 minutes, it takes the empty ones beyond the latest 1,000, and any beyond the latest 60,000. Its cost was not measured.

**What failed.** Our first sweep took any beyond the latest 1,000. A tester showed that it overruled an app's lifetime of 30 days, and took a session that a request had open, since PHP dates one only as it closes it. The node cannot learn an app's lifetime.

**Not taken.** Turning PHP's sweep on would also delete the sessions that an app keeps in `/data`. A folder for them within `/tmp` would take an inode number that earlier images need.

**Tests.** `TestSmallThingsThatUsersExpect` and `TestOnlySessionsThatAreBothOldAndSurplusAreRemoved`, whose end is expected to fail. None waits for the sweep of each minute.
