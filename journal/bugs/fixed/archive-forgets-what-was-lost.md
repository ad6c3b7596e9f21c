# After `recover`, the archive forgot the apps, domains and tokens that were lost

Status: fixed. Rank A.

**Found by** a tester of the archive, a model, on real nodes.

**How it showed.** Three nodes of five were lost. Ten seconds after `recover --all`, `restore-cluster` succeeded without up to 13 of 200 apps and 42 of 60 domains.

**Cause.** The roster was a copy of the directory, and an app that it lacked counted as destroyed.

**Fix.** A removal leaves a note, and the roster keeps whatever has none: see [the decision](../../design/archive-retires-by-record.md).

**Test.** `TestTheRosterKeepsWhatNobodyRemoved`.

**Cost.** One more write in the directory for each `destroy`, `domains remove` and `tokens revoke`. The roster is read before it is written, and keeps the ID of every destroyed app.
