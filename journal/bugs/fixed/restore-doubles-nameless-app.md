# `restore-cluster` put the archive's older copy in the place of a living app that had lost its name.

Status: fixed. Rank A.

**Found by** a tester, a model, at `5ca15c95`: `restore_doubles_nameless.py`. A shard was made again empty, and the restore ran before `recover` had given the names back. The name then served a copy without a confirmed row, the durable Redis and the marks.

**Cause.** A free name was taken for proof that the app was gone.

**Fix.** Before it takes a free name, a restore asks every node for that stack, unless it was destroyed or given up. It refuses if one holds it. It also refuses while a node is silent and not removed, if the cluster's own roster has the app as live or lost.

**Cost.** One call to each node for each app. Such an app waits until every node that is down has been started or removed. `--as` still restores it.

**Limit.** By reading, only the stack that was asked for is looked for. A repeat from another cluster's lineage does not see a nameless copy that the first restore made.

**Test.** `TestARestoreDoesNotReplaceAnAppThatHasOnlyLostItsName`, with the tag `long`.
