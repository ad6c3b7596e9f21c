# A lagging or damaged replica without room for a second copy filled its disk and never caught up.

Status: fixed. Rank C2.

**Found by** the storage tester, a model: `storage/diff_fills_disk` and `rebuild_fills_disk`. Four stacks were still behind after 60 s with 0 MB free, and a rebuild filled the disk at each try.

**Cause.** A diff keeps the blocks that it replaces until it is whole, and a copy is built beside the old data. Four ran at once, none looked at the free room, and a failed diff kept its blocks.

**Fix.** A fetch stops at 48 MiB free, and a failed diff gives its blocks back. Fetches that ran out of room are tried again one at a time. (Having a diff checkpoint each volume before the next [was a mistake](../fixed/cut-diff-splits-volumes.md).)
If one fails again, the replica gives up its old volumes and takes a copy, but only once a quorum of the others has answered that it is whole and up to date.
Admitting by size was dropped: only a walk of the diff tells its size, and the volume's own would refuse small diffs of large stacks.

The first version sent that question without the asker's status. The others dropped it as malformed, so the replica never made way; the new test and `rebuild_fills_disk` both showed it.

**What remains.** A disk that cannot hold even one copy tries again for as long as it is a member, [less and less often](../../design/one-short-disk.md).

**Cost.** A `statfs` for each piece received. A replica that has made way has no stale data for `recover` to fall back on until its copy is in.

**Tests.** `TestAReplicaWithNoRoomToCatchUpMakesWayOnlyWhileTheOthersAreWhole`, `TestADiffThatFailsGivesItsBlocksBack`.
