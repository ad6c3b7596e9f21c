# An app that was restored twice can lose a token or regain a removed domain, if its first cluster's archive is restored again.

Status: open. Rank B.

Found by a tester, a model, in two runs of two.

**How it shows.** Cluster B restores an app from A, and C restores B. `restore-cluster --lineage A` in C then fails for that app at each repeat, and brings back A's tokens without it. After a `destroy`, restoring it from A adds a domain that C had removed.

**Cause.** `restoreTokens`, `withoutRemoved` and `fillFromArchive` follow one origin, and not the whole chain.

**Not attempted,** for lack of time. All three must change together: the last one's refusal keeps removed domains out of a whole restore.

**Test.** It has no expected failure yet, for the same reason. `TestAnAppThatWasRestoredTwiceStaysDestroyed` has a like set-up.
