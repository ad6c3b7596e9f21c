# A restore refuses requests for over 10 s if the top of `/data` has 20,000 names.

Status: open. Rank C.

**Found by** a tester, a model.

**How it shows.** Requests were held or got 503 for 11 s, and for 19 s on a loaded machine. Nothing is lost. Files in a folder move as one name.

**Cause.** While the app is stopped, the swap renames each old name and each new one, through FUSE.

**Not attempted.** The volume could exchange two folders' listings in one record. That is a new format, and the kernel's cached names would have to follow it, in the step that replaces all of an app's files.

**Test.** `TestARestoreOfManyFilesRefusesNoRequest`, with the tag `long`, is expected to fail on all but a fast machine.
