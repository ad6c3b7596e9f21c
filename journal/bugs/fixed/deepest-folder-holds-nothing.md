# A file inside exactly 128 folders was refused, though the limit is 128.

Status: fixed. Rank C.

**Found by** a tester, a model, at `5ca15c95`. The upload was refused, and nothing changed.

**Cause.** `bundle.CheckPath` counted the file's own name as a folder.

**Fix.** It no longer does. Each replica makes the same check as it unpacks, so such a file is refused, with that reason, until every node is at level 8.

**Test.** `TestTheDeepestFolderMayHoldAFile`.
