# `move` can fail with "its home keeps moving" just after a node has restarted without the database's PostgreSQL.

Status: open. Rank C.

**Found by** the developers, who are models, in two runs of two of a long test. Nothing is lost.

**Likely cause,** by reading. That node was the app's last home. It [declines the stack](../fixed/app-placed-without-its-postgres.md) and names another replica, whose search leads back to it. A verb wakes no part, so nobody takes over.

**Not attempted.** We did not learn whether it lasts. A request to the app takes it to another replica.

**Test.** `TestARealUpgradeMeetsTheOtherVerbs` (long), in which that step may fail.
