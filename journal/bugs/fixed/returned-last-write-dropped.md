# After a `recover`, a returning node's last confirmed write was taken for one that nobody misses.

Status: fixed. Rank A.

**Found by** a tester, a model. `forks` listed nothing, though two disks had the row. After an orderly stop, or 20 more writes, it did.

**Cause.** A replica's copy is kept if it has committed entries that the app lacks. But a replica stores the news of a commit late, so after a crash its last confirmed write can lie past that mark.

**Fix.** If the app has been salvaged since, all of the old log counts. An election keeps every acknowledged entry, so without a salvage the tail is still dropped.

**Cost.** `forks` may offer a copy whose extra write was never acknowledged.

**Test.** `TestSoIsAWriteThatTheyHadNotStoredAsCommitted`.
