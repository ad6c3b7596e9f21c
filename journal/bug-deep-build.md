# A build that nests folders very deeply keeps its node from starting again.

Status: open. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** With a limit of 4,096 open files, a rolling restart lost two nodes of three. The packaged limit of 1,048,576 was not tried.

**Cause,** from reading. `os.RemoveAll` needs a descriptor for each level. The build ignores the failure, and `bundle.Open` treats the same failure as fatal at
the next start.

**Test.** `tenants/deep_build_bars_node.py` in `test/known`, expected to fail.
