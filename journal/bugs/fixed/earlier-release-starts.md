# An earlier release started on a folder that a later one had written

Status: fixed. Rank A.

**Found by** a tester of operations, a model.

**How it showed.** After one start of `c14f7b6` by mistake, an app never answered again. That much was [fixed before](../fixed/damage-never-rechecked.md). We then ran `8e5cc0a`, `c14f7b6` and `5369cf9` on a newer folder,
on one node and on all, and on all after a kill. None of the nine runs lost a row or a file. But the two older ones marked whole replicas as damaged, or gave up images, and with them the cache.

**Cause.** Nothing said which release a folder belongs to. An earlier one takes a newer format for damage, and drops the fields that it does not know when it rewrites a file.

**Fix.** Released programs cannot be taught a check, but each opens `DIR/lock` before it touches anything else. That name is now a link to a path that does not exist, so they exit.
The link's target names the folder's format, and this release refuses any other. The lock itself is `DIR/in-use`: the old file is locked and then renamed, so a running earlier node still keeps this one out.
A newer format for the identity file would have stopped them too, but later, and with the advice to move the replicas away.

**Cost.** A node cannot go back to `5369cf9`, which did work in these runs. The earlier program's own message is only that `lock` does not exist.

**Tests.** `TestAFolderIsNeverSharedWithOrLeftToAnEarlierRelease` and `TestALaterReleasesFolderIsRefused` in `internal/node`.
