# Writes on removed machines that came back were never offered, if their app had been restored from the archive meanwhile.

Status: fixed. Rank A.

**Found by** a tester, a model: `forks` listed nothing, though three disks had 99 confirmed rows that the app lacked.

**Cause.** A returning node compares each old replica with its stack. That stack had no name any more, and had not been destroyed, so the node waited for a recovery to give the name back, for ever.

**Fix.** Once another stack has the name, the replica becomes a copy that `forks` lists and opens. There is nothing to compare it with, so it is offered even if the archive had all of it.

**Test.** `TestAReturningNodeOffersItsCopyOfAStackWhoseNameAnotherHasTaken`.
