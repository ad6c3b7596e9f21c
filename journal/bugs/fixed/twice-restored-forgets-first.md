# An app that was restored twice can lose a token or regain a removed domain, if its first cluster's archive is restored again.

Status: fixed. Rank B.

Found by a tester, a model, in two runs of two.

**How it shows.** Cluster B restores an app from A, and C restores B. `restore-cluster --lineage A` in C then fails for that app at each repeat, and brings back A's tokens without it. After a `destroy`, restoring it from A adds a domain that C had removed.

**Cause.** `restoreTokens`, `withoutRemoved` and `fillFromArchive` follow one origin, and not the whole chain.

**Fix.** All three ask `lineOf`, which follows the origins for as long as the name stays the same. They had to change together: the last one's refusal kept removed domains out of a whole restore.

**Test.** `TestARestoreFromTwoClustersBackKeepsTokensAndRemovals` (long).
