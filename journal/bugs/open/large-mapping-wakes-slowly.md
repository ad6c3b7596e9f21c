# An app that maps a very large file wakes slowly the first time after its node has restarted.

Status: open. Rank C9.

Found by a tester of the engine's fixes, a model. It came with [a fix](../fixed/same-size-and-time.md), and is not in `5369cf9`.

**How it showed.** With a sparse file of 1,900 MiB that wake took 0.5 to 0.8 s, against 0.05 s. Real data on a cold disk was not tried.

**Cause,** from reading. `engine/capture/file_identity.go` reads the whole file for its digest during the wake.

**Test.** `images/large_mapping_slow.py` in `test/known`, expected to fail.
