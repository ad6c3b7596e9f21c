# A deploy through a node that is exiting fails with only "context canceled"

Status: fixed. Rank C.

Found by the tester of the core, a model, who saw it twice and left it as a lead.

**How it showed.** With four clients deploying through a node that was stopped four times, 15 deploys ended in "receive release: context canceled". The upload precedes the release, so those had changed nothing.

**Cause.** A node cancels its API's calls as it leaves the cluster, and closes the port a moment later. That error had no explanation, and the status 500.

**Fix.** It is a 502 that says that a node may have stopped, and what to do. The call still fails, as it would a moment later, since a client knows only one node.

**What it could harm.** A script that tells 500 from 502.

**Test.** `TestACallThatItsNodeCutShortSaysWhatToDo`.
