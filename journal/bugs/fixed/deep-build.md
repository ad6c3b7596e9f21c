# A build that nests folders very deeply keeps its node from starting again.

Status: fixed. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** With a limit of 4,096 open files, a rolling restart lost two nodes of three. The packaged limit of 1,048,576 was not tried.

**Cause.** `os.RemoveAll` needs a descriptor for each level. The build ignores the failure, and `bundle.Open` treats the same failure as fatal at
the next start.

**Fix.** Scratch folders are removed by moving each folder up to the top first, which needs one descriptor and no long path. A failure to remove is logged, and bars no start.
A build is killed at 256 levels or 3,500 bytes of path, since beyond that its files could not be measured.

**Test.** `TestADeepScratchFolderBarsNoStart`, and "builds" in `TestALimitedTokenKeepsToWhatIsItsOwn`. First shown by `tenants/deep_build_bars_node.py`.
