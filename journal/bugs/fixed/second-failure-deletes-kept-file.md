# A second failed deploy overwrote the only copy of a store, which the first had put aside.

Status: fixed. Rank A. It was never released.

**Found by** a tester, a model. A migration moved a store into a persisted folder, the boot failed, and the deploy was tried again.

**Cause.** Every failure kept its writes under the same names, as is right only for a release's own files.

**Fix.** Each failure gets a folder of its own. Their owner deletes them.

**Test.** `TestASecondFailureKeepsWhatTheFirstWrote`.
