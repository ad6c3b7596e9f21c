# An app that maps a file of `/data` and then makes it read-only boots at its wake.

Status: open. Rank C6.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** The sleep succeeded, and the image was then unusable.

**Cause,** from reading. `prepareBuilder` in `engine/capture/build.go` reopens the file for writing. The save checks permissions only for descriptors.

**Test.** `images/mapped_read_only_file_boots.py` in `test/known`, expected to fail.
