# `move`, `run` and other verbs failed with "its home keeps moving" after the app's home had restarted without the database's PostgreSQL.

Status: fixed. Rank C.

**Found by** the developers, who are models, in two runs of two of a long test. Nothing was lost. It lasted until a request took the app to another replica.

**Cause.** The home [declined the stack](../fixed/app-placed-without-its-postgres.md) and sent the verb to another replica. That one asked the home first, in a way that wakes no part, and to such a question the home still answered with itself.

**Fix.** The home declines that question too, if it comes from a verb and the stack does not run there. So the other replica takes over. A mere look, as for `status`, still finds the home.

**Cost.** None while all nodes have the same versions.

**Tests.** `TestAVerbLeavesAHomeThatHasLostTheDatabasesPostgres`, and a step of `TestARealUpgradeMeetsTheOtherVerbs` (long).
