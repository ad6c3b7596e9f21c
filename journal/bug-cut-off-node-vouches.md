# A node that is cut off from its peers goes on calling an app healthy.

Status: open. Rank B12.

Found at `5369cf9` by the tester of the proxy, a model.

**How it showed.** It answered `200 ok` for 24 s while the app, awake elsewhere, answered 500.

**Cause,** from reading. `Manager.enter` in `stack/enter.go` answers from the node's own copy of the state, without a quorum.

**Test.** `proxy/cut_off_node_vouches.py` in `test/known`, expected to fail.
