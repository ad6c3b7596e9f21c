# A cancelled deploy left a mix of two releases' files.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** After Ctrl-C the old version had about 1,300 of the new one's 2,000 files.

**Cause.** Files were replaced one by one, and the record was written last.

**Fix.** They are staged first, and each phase of the exchange is recorded before it begins.

**Test.** `TestADeployCanBeCutAtEveryStep`.
