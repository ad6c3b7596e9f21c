# During an upgrade, `restore-cluster --point` restored the newest point.

Status: fixed. Rank B.

**Found by** a tester, a model, on real nodes. No release had it.

**How it showed.** The verb succeeded with the wrong data if the new app's home ran `62b2aab3`.

**Cause.** That release ignores the field, and only the node that listed the archive was checked.

**Fix.** The node that is called refuses a point until every node is upgraded.

**Test.** `TestNoEarlierHomeRestoresAnotherPointThanWasAskedFor`.
