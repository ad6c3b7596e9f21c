# The node's PHP deleted no old session, so they slowed wakes, and at about 65,000 filled `/tmp` until a boot.

Status: fixed. Rank C.

**Found by** a tester, a model, of [the fix that keeps them](php-sessions-lost.md).

**Cause.** Debian turns PHP's own sweep off and leaves it to cron, which no stack runs.

**Fix.** The node sweeps the app's `/tmp` each minute and before each sleep. Like that cron job it takes sessions that were unused for 24 minutes.
It leaves the latest 1,000, since an app may count on a longer lifetime, and all names that PHP would not give.

**Not taken.** Turning PHP's sweep on would also delete the sessions that an app keeps in `/data`. A folder for them within `/tmp` would take an inode number that earlier images need.

**Cost.** A listing of `/tmp` at each sweep, not measured. An app with over 1,000 sessions there loses idle ones.

**Tests.** `TestSmallThingsThatUsersExpect`, `TestOnlySessionsThatAreBothOldAndSurplusAreRemoved`. None waits for the sweep of each minute.
