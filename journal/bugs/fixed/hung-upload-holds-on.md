# An upload to the archive that hung was given up only after 6 hours.

Status: fixed. Rank C.

**Found by** [the archive's tester](../../runs/breaking-archive.md), a model, with a mock S3 store.

**How it showed.** The app's later points waited, and four such uploads stopped a node's archiving.

**Cause.** The only limit was on a whole upload, so it had to allow for the largest.

**Fix.** Every call to the store ends after two minutes without progress. Time that the node takes over the content does not count. A folder on a hung mount still holds its caller, as the kernel does.

**Test.** `TestACallWithoutProgressIsGivenUp`.
