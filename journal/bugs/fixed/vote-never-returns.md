# A demoted node never gets its vote back on disks that are nine tenths full.

Status: fixed. Rank C.

**Found by** a tester, a model, in 2 of 2 runs at `3674944e`.

**How it showed.** An app was deployed while one node of three was down. That node returned with 1.6 GB free, and never got its copy of 30 MiB. The next crash stopped the app.

**Cause.** A learner's whole copy had to leave the margin for new replicas, a tenth of the disk. As a voter the same node would have been let down to 48 MiB.

**Fix.** The only learner of a pair is held to a voter's limit. In a cluster of three, a pair without a learner also takes the third node past the margin, unless its disk is short. A dead node's successor is a second learner, and keeps the margin.

**Test.** `TestADemotedVoterKeepsItsPlaceUntilItsSuccessorVotes`.
