# An app that maps a very large file of a shared folder or a container image wakes slowly the first time after its machine has rebooted.

Status: partly fixed. Rank C9.

Found by a tester of the engine's fixes, a model. It came with [a fix](../fixed/same-size-and-time.md), and is not in `5369cf9`.

**How it showed.** With a sparse file of 1,900 MiB that wake took 0.5 to 0.8 s, against 0.05 s. Real data on a cold disk was not tried.

**Cause,** from reading. `engine/capture/file_identity.go` reads the whole file for its digest during the wake.

**Fix.** A release's files are never replaced, so one of over 256 MB, mapped or open, is not read if its size and time are as saved. On a busy machine that wake took 0.07 to 0.15 s, against 0.73 to 0.97.
Sparing only the mapping gained nothing: Python keeps the file open too, and that check read it.

**What remains.** The machine's own files can be replaced, so they are still read. So are a container image's, which the engine cannot tell from those. The digests of files of 16 MB or more now outlast a restart of the node.
They do not outlast a reboot, since a system that is updated as an image may give new files the old numbers and times.

**Test.** `TestOnlyALargeUnchangedFileOfAReleaseIsMappedUnread`. `images/large_mapping_is_read.py` in `test/known` counts the bytes that the node reads after a restart. None shows what remains.
