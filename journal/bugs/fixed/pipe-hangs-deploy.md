# `deploy` hung, deaf to signals, in a folder with a named pipe.

Status: fixed. Rank B.

**Found by** a tester, a model, at `5ca15c95`.

**Cause.** Detection searched subfolders by opening every entry, and opening a pipe waits for its writer.

**Fix.** A listing opens only folders.

**Test.** `TestASearchOfAFolderWaitsForNoPipe`.
