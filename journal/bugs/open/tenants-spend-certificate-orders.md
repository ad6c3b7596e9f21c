# Five or six apps with failing domains can spend all of the cluster's orders at the certificate issuer.

Status: open. Rank B.

**Found by** the developers, who are models, by reading.

**How it shows.** Each makes 60 orders in three hours, of the account's 300. Other apps' new certificates then wait.

**Cause.** [The budget](../../design/directory-failures.md) is kept for each app, and nothing adds them up.

**A way.** One more budget, shared by the apps that have lately failed. Not attempted.

**Test.** `TestFailingAppsLeaveOrdersForOthers` is expected to fail.
