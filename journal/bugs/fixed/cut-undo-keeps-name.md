# A crash while a failed restore or first deploy was undone kept its name from being used.

Status: fixed. Rank C.

**Found by** a tester, a model, on real nodes.

**How it showed.** Every repeat said to try again. Only `destroy` helped.

**Cause.** The node died between deleting the log and freeing the name, and a deleted log is never made again.

**Fix.** The call that meets such a name frees it before it says to try again.

**Cost.** A cut `destroy` looks the same, so earlier tokens for the name cover only an app that they deploy themselves.

**Test.** `TestARestoreCanBeRepeatedAfterACrashInItsUndoing`.
