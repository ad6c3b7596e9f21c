# A lagging or damaged replica without room for a second copy fills its disk and never catches up.

Status: open. Rank C2.

Found at `5369cf9` by the tester of storage, a model.

**How it showed.** Four stacks were still behind after 60 s, with 0 MB free. A rebuild filled the disk at each try.

**Cause,** from reading. `Patch` in `store/volume/diff.go` and `takeCopy` in `store/group/fetch.go` keep the old data until the new is whole, and never look at
free space. A failed patch keeps its blocks.

**Test.** `storage/diff_fills_disk.py` and `storage/rebuild_fills_disk.py` in `test/known`, expected to fail.
