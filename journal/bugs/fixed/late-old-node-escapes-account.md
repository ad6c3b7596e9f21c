# A late node of an earlier release took customers' apps out of bills and suspensions.

Status: fixed. Rank A.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** A node of `53947997` joined a cluster that had accounts. New apps with a replica on it could not be suspended, their requests were never billed, and deploys that had it as their home failed and left a name.

**Cause.** Levels were checked when an account was made, and not when its app was placed. A stack has the lowest level among its replicas.

**Fix.** An account's new app, deployed or restored, is placed only on nodes of level 7 or later. If there are too few, the deploy is refused before the name is claimed.

**Tests.** `TestAnAccountsAppGetsNoReplicaOnANodeThatCannotBillIt`.
