# An app whose untouched allocations add up to more than the node's memory boots at its wake.

Status: open. Rank C6.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** The sleep succeeded with many allocations of 1 GB, and the image was then unusable.

**Cause,** from reading. `mapArea` in `engine/capture/build_memory.go` asks for neighbouring mappings as one, which the kernel's overcommit check refuses.

**Test.** `images/sparse_tables_boot.py` in `test/known`, expected to fail.
