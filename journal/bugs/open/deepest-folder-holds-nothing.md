# A file inside exactly 128 folders is refused, though the limit is 128.

Status: open. Rank C.

**Found by** a tester, a model, at `5ca15c95`.

**How it showed.** The upload is refused, and nothing changes. Inside 127 it is taken.

**Cause.** `bundle.CheckPath` counts the file's own name as a folder.

**Why it is open.** Nothing was tried. Each replica makes the same check as it unpacks, so one that is not yet upgraded would refuse a release that the others took. Lifting the limit needs a format level.

**Test.** `TestTheDeepestFolderMayHoldAFile`.
