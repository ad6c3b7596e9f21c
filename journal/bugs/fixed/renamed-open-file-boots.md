# An app boots without a clean stop if a shared file that it has open, or that file's folder, was renamed and replaced before its sleep.

Status: fixed. Rank C.

**Found by** a tester, a model. Share a folder, open `f` in it, run `mv f f.old` on the node, write a new `f`, and sleep. The wake logs "open file … has changed since the image was made", and the app's memory is lost.
It showed in both tries for a file and both for its folder; `193cba1` woke from the image. A replaced file that has a second hard link boots on both. A file that is only mapped is kept.

**Cause.** An overlay is not told of a rename beneath it, so `/proc` gives the old name. `describeFile` in `fdstate` takes a file for replaced only if it has no links left.

**Fix.** The save compares each open file of an overlay with the one that the node has under its name (`Box.HasLostName`). If they differ, the app is stopped cleanly, as for any open file that lives on under another name.
A copy in the image would keep its memory, but would miss what is written to the file later, as to a rotated log. The new name is not known. A file that is replaced during the sleep still costs a boot.

**Test.** `TestAnAppStopsCleanlyOverAnOpenFileThatWasRenamed`: a file, its folder, and the shared folder itself.
