# A dead node keeps its vote for good after a drain that failed, or while its successor has no room.

Status: fixed. Rank C.

**Found by** a tester, a model, in 4 of 4 runs at `3674944e`.

**How it showed.** Long after `--demote-after`, an orderly reboot of a second node left the app at 503.

**Cause.** A drain lists a silent node as retired, and only one listed as down was demoted. And repair chose a replacement before a demotion for as long as there was any candidate, whose learner then barred the demotion at a stop too.

**Fix.** Any voter that has been away for `--demote-after` is demoted, before all copies. It stays a learner beside its successor until that one votes. If it returns first, the copy is called off and it gets its vote back.

**Cost.** With the default flags, each group of a dead node now takes four more small entries and one more write to the directory before it is repaired.

**Tests.** `TestADrainThatFailsLeavesTheNodeToBeDemotedAndFailsAgain`, `TestAVoterIsDemotedThoughItsSuccessorTakesNoCopy` and `TestADemotionGoesBeforeACopyThatTakesLong`.
