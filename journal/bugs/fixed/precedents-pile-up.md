# A node kept a precedent for each app that it had stopped and did not boot again.

Status: fixed. Rank C.

A tester, a model, suspected it within an hour of [the change](../../design/working-set-by-content.md). We confirmed it by reading, and did not measure it.

**How it would show.** Before a reboot a node stops the stacks whose images would not outlast it. Each then held up to 4.5 MB of the node's memory for 15 minutes.

**Cause.** That stop is a renewal's, which is otherwise followed by a boot that takes the precedent.

**Fix.** A node keeps only the latest four.

**Test.** `TestANodeKeepsOnlyTheLatestPrecedents`.
