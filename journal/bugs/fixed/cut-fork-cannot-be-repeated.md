# A fork that failed after its record could not be repeated.

Status: fixed. Rank C.

**Found by** a tester, a model, by reading.

**How it showed.** The repeat said that the name was taken, and advised destroying a fork that was whole.

**Cause.** Any stack with a release was taken for another app.

**Fix.** A fork ends by making a point. One that lacks it, and is under an hour old, is finished by a call for the same data and `--ttl`. Accepting any fork of that parent would have passed an old one off as new.

**Cost.** A fork waits for one more commit.

**Test.** `TestAForkThatFailsAfterItsRecordCanBeRepeated`.
