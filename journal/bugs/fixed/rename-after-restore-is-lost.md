# A file that an app had synced and renamed just after a restore went back to its earlier value when the home was killed.

Status: fixed. Rank A.

**Found by** a tester, a model, minutes after [a fix for slow swaps](../open/many-files-slow-swap.md) had brought it. No release has it.

**Cause.** That fix left out the commit of any rename in a staged folder while the stage was open, taking it for the swap's. But the app boots while the old files are still being deleted, and its restored folders still count as staged.

**Fix.** The volume guesses no longer. Only the renames that the node itself makes go without a commit, and the swap flushes them.

**Test.** `TestASwapCommitsNoNameByItselfButAProgramsRenameDoes`.
