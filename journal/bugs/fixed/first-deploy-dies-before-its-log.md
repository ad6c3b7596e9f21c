# A first deploy whose node died between the name and the log could never be repeated.

Status: fixed. Rank C.

**Found by** [the table of verbs](../../design/fault-tests.md).

**How it showed.** Each repeat failed with "this node does not hold the stack".

**Cause.** The node would have finished the work, but the client first asks for the app's releases, and that failed.

**Fix.** If every replica says that the log has not begun, a reader is told that there is no app yet.

**Test.** `TestEveryVerbCanBeCutAtEachStepAndRepeated`, the case `1/node/first_deploy`.
