# A watch on a folder in `/tmp` reports a change of every file at each wake.

Status: open. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** Node's `fs.watch` fired for files that nobody had touched.

**Cause,** from reading. `finishTemp` in `engine/fdstate/temp.go` sets modes after the watches are back.

**Test.** `images/tmp_watch_fires.py` in `test/known`, expected to fail.
