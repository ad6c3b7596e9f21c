# A demotion beside a full or short disk leaves two good disks without a quorum.

Status: fixed. Rank A.

**Found by** a tester, a model, in 6 of 6 runs at `3674944e`.

**How it showed.** One disk of three was full, which the app bore. A second node was down for five minutes and returned whole. The app stayed at 503. With the full node removed it took `recover`, which emptied its durable cache.

**Cause.** Repair asked only whether the partner was listed as up. The leader appended the change, the returning node committed its own demotion, and from then on each commit needed the full disk.

**Fix.** No voter is demoted beside a disk with under 256 MiB free. The leader also appends an empty entry, and drops the voter only once both that stay have stored it.
If a disk fills after the demotion, the other of the pair goes on with the returned node, as after `remove`. [the design](../../design/seats.md) has the rule and what is left.

**Cost.** One more entry for each demotion. Beside a short disk, a reboot waits for the dead node as it did before demotions.

**Tests.** `TestAVoterIsNotDroppedBesideOneThatStoresNothing`, `TestOnlyAPairThatIsFitIsLeftAlone`, `TestADemotedVoterStandsInForADiskThatHasFilled` and `TestTwoGoodDisksServe`.
