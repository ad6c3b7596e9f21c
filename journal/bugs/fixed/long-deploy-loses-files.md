# A deploy whose release command takes over an hour loses its files on every replica.

Status: fixed. Rank A.

**Found by** a tester, a model, on real nodes with the hour cut to 20 s.

**How it showed.** A migration lost `/app` in mid-run. If the files went while the new version booted, the deploy succeeded, and the app could never boot again.

**Cause.** Only their age protected files that no record names yet, and a release command has no time limit.

**Fix.** The home holds them while the deploy lasts. After half an hour it also copies them to a majority again before the record. Doing that in every deploy would add a wait on silent replicas.

**Test.** `TestABundleOutlastsItsGraceWhileAnyDeployHoldsIt`. The deploy's use of it was checked only with that shortened build.
