# An idle node with a read-only disk stayed up, and three such nodes of four all stopped.

Status: fixed. Rank C.

**Found by** the tester of the fixes to membership, a model, at `84117483`, as `idle_unwritable_node_stays_up` and `unwritable_nodes_all_stop`. Both are flaws of [an unreleased fix](unwritable-node-stays-up.md).

**Cause.** An idle node writes nothing, which counted as writing well. And the three others that must be up could be unwritable too.

**Fix.** An idle node opens a file for writing, and writes nothing. `access` was tried first: it did for a remount, but not for an ext4 that had met an error. Nodes tell their neighbours when they cannot, and only neighbours that can are counted.

**Cost.** One `open` a second. A disk that fails writes and does not turn read-only is still noticed only at the next write.

**Test.** `TestIdleNodesStopOnlyWhileThreeOthersCanWrite` in `internal/cluster/member`.
