# Five or six apps with failing domains could spend all of the cluster's orders at the certificate issuer.

Status: fixed. Rank B.

**Found by** the developers, who are models, by reading.

**How it showed.** Each made 60 orders in three hours, of the account's 300. Other apps' new certificates then waited.

**Cause.** [The budget](../../design/directory-failures.md) was kept for each app, and nothing added them up.

**Fix.** The directory also has the cluster's last 50 failures. While all are under three hours old, an app that failed in that time only renews its other names, and any other app orders one at a time.
So each further failing app costs two orders.

**Cost.** An owner who has mended a domain may then wait for up to three hours. Orders also need the shard of that key. Nodes of the last release do not count.

**Limits.** Attempts count once they have failed, so 15 apps that each begin ten in the same seconds still spend the account. So do 300 that succeed.

**Test.** `TestFailingAppsLeaveOrdersForOthers`.
