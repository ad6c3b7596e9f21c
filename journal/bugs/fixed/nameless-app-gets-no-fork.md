# A removed node that returned while an app lacked its name did not report the writes that only it had.

Status: fixed. Rank B.

**Found by** a developer, a model, by reading, and then shown on five nodes in one process.

**How it showed.** A shard that is recovered from an old copy can lack a name until `recover` gives it back. A node that joined anew in between left its replica in `groups.discarded`, and `forks` did not list it until the node's next start.

**Cause.** `reclaim` took a missing name for a destroyed app.

**Fix.** It goes on asking, unless the directory has noted the destruction or the folder is gone.

**Cost.** Two lookups a minute for each discarded replica of an app that was destroyed without such a note, until that folder is deleted.

**Test.** `TestRemovedNodesKeepAForkOfAnAppThatGetsItsNameBack`.
