# An app that maps a file of `/data` and then makes it read-only boots at its wake.

Status: fixed. Rank C6.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** The sleep succeeded, and the image was then unusable.

**Cause.** A wake opens a mapped file as it was first opened, here for writing. The save checked permissions only for descriptors.

**Fix.** It checks the mapped files of `/data` in the same way, so the app sleeps by a clean stop and `status` says why. Opening the file read-only instead would make a later `mprotect` fail.

**Cost.** A save with a file mapped in `/data` starts the helper, as one with a file open there does.

**Test.** `TestUnsupportedStateIsNamed` (`mapped_file_that_could_not_be_opened_again`). The find was `mapped_read_only_file_boots`.
