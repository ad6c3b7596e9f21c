# After a partial loss, `restore-cluster` brought back a former cluster's data, and tokens that had been revoked since.

Status: fixed. Rank A.

**Found by** the tester of the operator's tools, a model, at `004b184f`. `62b2aab3` has it too.

**How it showed.** A cluster was restored from another, and archived to the same store. It then lost three of five machines. After `recover --all` and `restore-cluster`, an app had the first cluster's content, and 8 of 25 revoked tokens were listed again.

**Cause.** A whole restore never counted the cluster's own lineage, so that it could be repeated. What kept a repeat from undoing anything were notes in the directory, and those were lost with their shard.

**Fix.** The cluster's own lineage counts once a shard was recovered or made again, or an app's nodes are all removed. If it is the only one, it is taken. Otherwise the verb asks for `--lineage`, and says which is its own.

**Not chosen.** Counting it always would refuse the plain repeat that the manual promises. Taking it without asking would be wrong if the loss came in the middle of the first restore.

**Cost.** After a shard's recovery, a repeat needs `--lineage` for good.

**Tests** in `test/ops`, with the tag `long`: `TestAClusterThatHasLostAnAppDoesNotTakeItsForerunnersLineage` and `TestAWholeRestoreBringsBackAnAppWhoseNodesWereAllRemoved`.
