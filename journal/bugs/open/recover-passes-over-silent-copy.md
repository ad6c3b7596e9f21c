# `recover` can pass over a newer copy on a silent node.

Status: open. Rank A.

Found by a review, by a model.

**How it shows.** The survivor and the directory have both missed a move, two nodes are lost, and the new replica's node is down. `recover` goes on from the old copy without naming that node.

**Cause.** It [waits only for the nodes](../../design/directory-failures.md) that the survivor or the directory names, and the directory hears of a move afterwards.

**Not attempted.** Waiting for every node would bar recovery in a fleet, where some are always down. Repair should instead name the new node in the directory before it votes.

**Test.** `TestRecoveryWaitsForASilentNodeThatTheStackHasMovedTo`, an expected failure.
