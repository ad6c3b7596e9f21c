# `restore-cluster` could fill a disk while it downloaded.

Status: fixed. Rank C.

**Found by** a model, by reading.

**How it showed.** An app larger than the node's free room took all of it, and the verb failed with "no space left".

**Cause.** Only the copy into the new stack claimed room. The download before it did not.

**Fix.** The download is claimed too, and ends once a disk is short.

**Test.** `TestADownloadFromTheArchiveEndsBeforeTheDiskIsFull`.
