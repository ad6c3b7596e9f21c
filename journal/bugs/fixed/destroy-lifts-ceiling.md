# A limited token could destroy its app and deploy it again, and so get the default limits in place of lower ones.

Status: fixed. Rank C.

**Found by** the tester of the operator's tools, a model, at `a942fbd6`.

**Cause.** The ceiling was part of the app's release, and went with the app.

**Fix.** Before it deletes anything, `destroy` notes the ceiling in the name's shard of the directory, under the app's tenure. A limited token's first deploy, build or fork of that name starts from it. The archive's roster carries it with the token.
Only what is below the defaults is kept, so a former customer does not get a large app back.

**Wrong at first.** A fork's release has its parent's ceiling. Keeping that would have held a preview's name to it after the parent's was raised. So for a fork the operator's limits are noted as they are given.

**Not chosen.** Writing it into each token would make a `destroy` need every shard.

**Limits.** No ceiling is noted by `destroy --lost`, which a limited token may use only after the operator has removed nodes, by a home that runs `62b2aab3`, or if the note fails in the operator's own `destroy`, which must work on full disks.

**Cost.** Three reads of the directory for a `destroy`, and a write if the app has such a ceiling.

**Tests** in `test/ops`: `TestALimitedTokenKeepsToWhatIsItsOwn`, `TestAForkLeavesItsOwnCeilingAndNotItsParents` and `TestARestoredTokenDoesNotCoverANamesNextOwner`.
