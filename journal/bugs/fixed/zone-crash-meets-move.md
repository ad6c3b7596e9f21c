# A zone that crashes while a replica moves within it takes the app's quorum.

Status: fixed. Rank C.

**Found by** reading, by a model, as what [the fix for an orderly stop](../fixed/zone-stop-meets-move.md) left.

**Cause.** A move had four voters while the app and its images were handed over, and two of them were in the mover's zone. The app gave 503 until one of those returned. No write was lost.

**Fix.** The successor stays a learner, and [one joint change](../../design/swapping-voters.md) ends the hand-over. That entry has the options and the cost. A move that involves a node of an earlier release is made as that release made it.

**Tests.** `TestAZoneThatCrashesAmidAMoveLeavesTheAppItsQuorum` and its neighbours in `internal/cluster`, the two of `swap_test.go` in `internal/lab/sim`, and those of `swap_test.go` in `test/faults`.
