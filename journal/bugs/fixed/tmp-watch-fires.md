# A watch on a folder in `/tmp` reports a change of every file at each wake.

Status: fixed. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** Node's `fs.watch` fired for files that nobody had touched.

**Cause.** `finishTemp` in `engine/fdstate/temp.go` sets modes after the watches are back.

**Fix.** Watches are added last of all, after modes are set and the rebuild has closed its descriptors.

**Test.** `TestStateSurvivesSleeps`, case `watches_see_nothing_of_a_wake`. The find was `tmp_watch_fires`.
