# A suspended app's token could change its domains while the app's nodes were away.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** With the three nodes of a suspended app down, and the directory elsewhere, `domains add` succeeded.

**Cause.** The check merged the replicas' summaries, and no summary read as no suspension. Builds and `destroy --lost` used the same check.

**Fix.** Domains and builds ask the app's home, which answers for a quorum, and fail without that. For `destroy --lost` every replica's node must answer or have been removed.

**Cost.** A limited token cannot change the domains of an app that has no quorum. The operator can.

**Tests.** `TestATokenChangesNoDomainOfAnAppWhoseReplicasAreSilent`.
