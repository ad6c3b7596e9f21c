# A damaged release was archived as it was, and the app could not be restored

Status: fixed. Rank A.

**Found by** a tester of the archive, a model, on real nodes.

**How it showed.** With one bad bit in the home's packed copy, `status` said archived and the restore failed.

**Cause.** Neither the upload nor the read-back compared the files with their digest, and the lenders were taken from the damaged copy.

**Fix.** Both compare. A bad local copy is mended from another replica, or `status` shows the failure. The lenders are read from the checked object. Files that an earlier release uploaded are checked too, and replaced.

**Test.** `TestADamagedReleaseIsMendedBeforeItIsArchived`.

**Cost.** Each bundle is read once more after its upload.
