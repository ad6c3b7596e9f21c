# A sleeping app whose images only its home could run was booted with an empty cache, with no visitor, once that node had lost its votes.

Status: fixed. Rank B.

**Found by** [a tester of maintenance](../../runs/testers-of-maintenance.md), a model. It came with [demotions](../../design/reboot-beside-dead-node.md), and is not in `53947997`.

**How it showed.** One node of three had a later kernel, and was stopped in good order for 100 s, with `--demote-after=3s`. Its sleeper then answered from a new boot, without its keys. Without the demotion it kept both.

**Cause.** No stack is booted ahead while a replica is away that may yet run its images. That asked only about the voters.

**Fix.** A learner counts too. A visitor still boots such an app while its home is down, and now also between that node's return and its promotion.

**Test.** `TestAStackThatWouldBootIsBootedAhead`, the case "so may one that has lost its vote".
