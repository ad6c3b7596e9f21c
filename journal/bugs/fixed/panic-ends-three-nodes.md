# A panic while applying one stack's record would have ended all three of its nodes, and again at each start.

Status: fixed. Rank C.

**Found by** a reviewer, a model, by reading. No record that causes one is known.

**Cause.** Only Raft's core had its panics caught, not the machine that it feeds.

**Fix.** Both go through one function, and the replica stops as after any other error.

**Not covered.** A panic in a peer's handler, the pager or an instance's own work still ends the node, once. Those hold locks and half-made state that the node shares, so a restart is safer than going on.

**Test.** `TestAPanicInOneMachineStopsOnlyItsReplica`.
