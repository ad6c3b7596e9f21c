# A node that had handed an app away for a short disk refused it for two more minutes, though it had room again.

Status: fixed. Rank C.

**Found by** a tester, a model. Two nodes ran short in turn and were freed, and then the third was killed: 503 for 94 s beside two sound nodes. After one such episode a `move` back failed, and the node took no standby copy.

**Cause.** The hand-over was a drain's, which keeps the stack away until the replicas change. Here they never do. A node whose Redis refuses a file handed over in the same way.

**Fix.** A node that keeps its replica stays away only until it has heard of another owner, and for two minutes at most.

**Test.** `TestANodeThatHasGivenWayTakesTheStackAgainOnceItHasHadAnotherHome`, in the simulation.
