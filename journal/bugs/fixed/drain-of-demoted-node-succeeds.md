# `drain` of a demoted node succeeds with nothing replaced.

Status: fixed. Rank B.

**Found by** a tester, a model, in 2 of 2 runs at `3674944e`.

**How it showed.** With no node to go to, the verb ended with 0, which says that the disk is not needed. The apps were on two copies.

**Cause.** It looked only for groups in which the node votes. So did the checks before a lost app's name is freed, and before a recovery from a former member.

**Fix.** The drain asks `seats.Holders`, which counts the learners of a pair. The other two take a pair's entry in the directory as incomplete, and wait for every silent node.

**Test.** `TestADrainThatFailsLeavesTheNodeToBeDemotedAndFailsAgain`.
