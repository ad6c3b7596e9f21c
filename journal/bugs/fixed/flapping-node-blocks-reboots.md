# A demoted node that returns and dies again makes every later reboot wait for it.

Status: fixed. Rank C.

**Found by** a tester, a model, in 2 of 2 runs at `3674944e`.

**How it showed.** After an orderly reboot the app gave 503, and `status` said that a node without a vote must vouch.

**Cause.** A promotion names the node in the directory before it begins, and only a change of voters clears that. A rebooted replica of a pair awaited every node so named.

**Fix.** A node can have joined only by a quorum. So it is not awaited once each quorum has a voter that has answered from its log, which in a pair is the partner.
A survivor that goes on without its partner makes no such quorum. It now writes its new voters to the directory before it changes its log, and those are always awaited.

**Test.** `TestARebootedPairDoesNotAwaitALearnerThatWasAboutToVote`, and `TestOneOfAPairOutlivesAFullDiskWhichThenPassesNoOldDisk` for the other side.
