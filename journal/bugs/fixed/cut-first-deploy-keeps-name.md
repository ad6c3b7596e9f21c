# A first deploy whose client left at once left an empty app at `v0`

Status: fixed. Rank C.

**Found by** the tester of the everyday verbs, a model: `verbs4/cut_first_deploy_keeps_name.py`. `5369cf9` has it.

**How it showed.** The client left in the call's first 30 ms or so, with no fault, and `ls` kept the name.

**Cause.** Only the home undid a creation, and only once it had begun the deploy. The node that was called makes the app before that.

**Fix.** If that node has made the app, and its client leaves before any output, it asks the home to undo the creation (`front/api/undo.go`).
The home does so as before: only if the app has no release and no deploy is running. A home that runs an earlier program does not know the call, and the name stays.

**What it could harm.** Another first deploy of that name, which has not begun yet, is told to [try again](../fixed/deploy-meets-undo.md). Deploys that race for a name, and one repeated after Ctrl-C, were tried.

**Test.** `TestAFirstDeployThatIsGivenUpBeforeItBeginsLeavesNoApp` in `test/faults`.
