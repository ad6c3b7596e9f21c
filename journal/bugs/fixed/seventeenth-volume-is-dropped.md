# An image's 17th `VOLUME` was dropped with no word.

Status: fixed. Rank B.

**Found by** a tester, a model, as a lead.

**Cause.** `deploy` added kept and detected folders only while they fitted. The rest were read-only, or memory if beneath `/tmp`. A new `--persist` so also pushed out a folder that was in use.

**Fix.** All are added, and too many are refused with the flags that choose. A `VOLUME` that cannot be writable for another reason is named.

**Test.** `TestNoFolderIsDroppedToFitTheLimit`.
