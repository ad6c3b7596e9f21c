# What an app logged on a node is gone from `logs` once that node is drained.

Status: fixed. Rank C11.

Found at `5369cf9` by the tester of jobs and schedules, a model.

**How it showed.** There was no notice of the gap.

**Cause.** A log does not move with its replica, and `storedLines` in `front/api/logs.go` asks only the present replicas.

**Fix.** A replica that leaves, in a drain or a rebalancing, sends the last 4 MB of its log to its successor. That keeps them in a file of their own, so that `logs --follow` does not repeat them, and `logs` merges all, each line once.

**A second cause.** A drain succeeded though the copy had failed. It now tries again, and waits for a successor that cannot store the log.

**Limits.** A rebalancing, or a successor whose release takes no log, only causes a warning. A lost disk takes its lines with it, as the manual says.

**Cost.** Up to 4 MB more on disk for each replica, and a second read of each for `logs`.

**Test.** `TestALogIsHandedOnWholeAndOnce`, `TestADrainWaitsUntilALogIsCopied` and `TestAnAppsLogOutlivesADrainedHome`. The find was `logs_lost_in_drain`.
