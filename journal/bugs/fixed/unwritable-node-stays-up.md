# A node whose disk refused writes stayed up, so its stacks stayed on two copies.

Status: fixed. Rank C.

**Found by** the developers, who are models, by reading. It was left over from [unreadable state files](unreadable-state-file.md).

**Cause.** A failed write only pauses a replica, as after a file system has turned read-only. Repair replaces only those of nodes that are down.

**Fix.** A node that cannot save its counter for a minute, for a disk's fault and not for lack of room, stops and says why. It does not start while that lasts. Both hold only if three other nodes are up to take its replicas.

**Cost.** Its proxy stops too. A fault in a single replica's files still only pauses that one.

**Test.** `TestANodeWhoseDiskRefusesWritesStopsOnceItCanBeReplaced` in `internal/cluster/member`.
