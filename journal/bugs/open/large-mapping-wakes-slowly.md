# An app that maps a very large file of a shared folder whose times are whole seconds, as in a system image, wakes slowly the first time after its machine has rebooted.

Status: partly fixed. Rank C9.

Found by a tester of the engine's fixes, a model. It came with [a fix](../fixed/same-size-and-time.md), and is not in `5369cf9`.

**How it showed.** With a sparse file of 1,900 MiB that wake took 0.5 to 0.8 s, against 0.05 s. Real data on a cold disk was not tried.

**Cause,** from reading. `engine/capture/file_identity.go` reads the whole file for its digest during the wake.

**Fix.** A release's files are never replaced, so one of over 256 MB, mapped or open, is not read if its size and time are as saved. On a busy machine that wake took 0.07 to 0.15 s, against 0.73 to 0.97.
Sparing only the mapping gained nothing: Python keeps the file open too, and that check read it.

**The machine's own files** can be replaced, so they are read once. The digests of those of 16 MB or more outlast a restart of the node, and now a reboot too: a starting node looks each up by its name, beside its other work,
and keeps the digest if the inode and the time of change are the same. With another boot's id in the node's notes, it read 29 MiB up to the end of that wake, against 1,929. A file that is changed in place shows its new bytes to a program that never slept, too.

**A container image's** are a release's, and the engine is now told so. Its large ones are not read.

**What remains.** A system that is updated as an image may give a new file the old number, size and times, so nothing but its content tells the two apart. Such builds set times in whole seconds, and a file whose time of change is one is read again.

**Tests.** `TestOnlyALargeUnchangedFileOfAReleaseIsMappedUnread` and `TestALargeFileIsKnownByItsNameAfterABootUntilItChanges`. `images/large_mapping_is_read.py` in `test/known` counts the bytes that the node reads after a restart.
The last assertion of `TestAFileOfASystemImageIsNotTakenForItsForerunner` is expected to fail.
