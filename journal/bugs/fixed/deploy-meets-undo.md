# A first deploy that was repeated at once was told that there is no such app

Status: fixed. Rank C.

**Found by** the tester of the everyday verbs, a model: `verbs4/first_deploy_again.py`. `5369cf9` has it.

**How it showed.** After Ctrl-C, the same command within 0.3 s failed with "no such app" or "its voters have destroyed it", 16 times of 20.

**Cause.** The second deploy found the name of the app that the first had made, while that one's home was removing it.

**Fix.** The deploy is still refused, but now with status 409, the likely reason and the advice to try again, as when another deploy is running.
Repeating it on the node was weighed and left: the removal may be a `destroy`, after which a limited token's rights have to be read anew.

**What it could harm.** Only the words and status of these two errors change, and only for a deploy that brings code.

**Test.** `TestADeployThatMeetsTheUndoingOfAFirstOneSaysToTryAgain` in `test/faults`.
