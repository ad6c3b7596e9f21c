# An `env set` that was lost with its node reported success, because another got its version.

Status: fixed. Rank A.

**Found by** reading, and shown by a tester, a model, who killed the home as it recorded the first.

**Cause.** The client and the node knew their release by its version and second.

**Fix.** Each try has a random number, which format 6 records. A stack that is still below that format can confuse the two.

**Test.** `TestTwoTriesAtOneVersionInOneSecondAreToldApart`.
