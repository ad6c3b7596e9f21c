# An orderly stop cut the commands and backups that the node only relayed.

Status: fixed. Rank C.

**Found by** a model that listed the known bugs, from a remark in [the fix for deploys](stop-cuts-relayed-deploy.md).

**How it showed.** `run` and `backup` failed as soon as the node that was called had put its own stacks to sleep, though the manual gives them 30 s. A migration under `run` was killed halfway.

**Cause.** The stop waited for three named calls.

**Fix.** It waits for every call but reads, tunnels and drains, which may never end. A backup is two calls, so its second is still let in, and the first counts for a second longer.

**Cost.** A stop takes up to 30 s longer while a command or a build goes through the node.

**Test.** `TestACommandAndABackupOutlastTheStopOfTheNodeThatWasCalled`, which failed without the fix.
