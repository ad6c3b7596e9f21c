# A node that was killed in an upload left the unfinished object in the archive.

Status: fixed. Rank C.

**Found by** [the archive's tester](../../runs/breaking-archive.md), a model, in a folder.

**How it showed.** The part took room for good.

**Cause.** Only the uploader cleaned up after a failure, and listings leave such objects out.

**Fix.** After its first upload of an app, a node removes that app's older unfinished ones. The roster's writer removes, daily, any that is a day old.

**Cost.** In S3 the keys need the right to list and abort multipart uploads. Without it the node logs a warning.

**Test.** `TestASweepRemovesOnlyUnfinishedUploads`.
