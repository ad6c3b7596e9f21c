# If all nodes are stopped together, an awake app can lose its cache.

Status: open. Rank C5.

Found by the tester of the core, a model. `5369cf9` has it too.

**How it showed.** After `SIGTERM` to three nodes of three, Redis was empty in 2 runs of 6. No row was lost.

**Cause,** from reading. Nodes that have no awake stack exit at once, so the home has no quorum to flush and seal. The manual says to stop one node at a time.

**Test.** `cluster/stop_all_loses_keys.py` in `test/known`, expected to fail.
