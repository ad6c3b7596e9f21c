# What an app logged on a node is gone from `logs` once that node is drained.

Status: fixed. Rank C11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** There was no notice of the gap.

**Cause.** A log does not move with its replica, and `storedLines` in `front/api/logs.go` asks only the present replicas.

**Fix.** A replica that leaves, in a drain or a rebalancing, sends the last 4 MB of its log to its successor. That keeps them in a file of their own, so that `logs --follow` does not repeat them, and `logs` merges all, each line once.

**Left.** If the copy fails, as it does to a node of an earlier release, the node warns and leaves all the same. A node that dies takes its lines with it.

**Cost.** Up to 4 MB more on disk for each replica, and a second read of each for `logs`.

**Test.** `TestALogIsHandedOnWholeAndOnce` and `TestAnAppsLogOutlivesADrainedHome`. The find was `logs_lost_in_drain`.
