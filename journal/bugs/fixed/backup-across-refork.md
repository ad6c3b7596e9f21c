# A backup held one app's rows and another's files.

Status: fixed. Rank A.

**Found by** a tester, a model, on real nodes.

**How it showed.** A fork was destroyed and made again between a slow client's dump and its tar. The backup succeeded.

**Cause.** The halves were matched by PostgreSQL's name for its cluster, which forks share.

**Fix.** The stack's ID is part of that name.

**Cost.** A backup fails if its app's home is upgraded between the halves.

**Test.** `TestABackupFailsIfItsForkIsMadeAgainBetweenItsHalves`.
