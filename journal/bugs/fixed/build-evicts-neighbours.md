# One app's large build threw its neighbours off their node.

Status: fixed. Rank B.

**Found by** a tester, a model, on three equal disks of 125 MB a second.

**How it showed.** Beside a build that made 800 MB, four quiet apps lost their memory and cache, and 70 to 85 requests got 502. The deploy often failed too.

**Cause.** Only the home stores a build's result at first, so its commits lagged behind those of its idle followers. After 4 s it took its disk for the slow one, and gave the stacks up as in a crash.

**Fix.** A node knows when its own work keeps the disk busy: while its paced chores get through 16 MiB in 2 s, or the device does during a build or just after, and for 3 s more. A stack then leaves only if one step of its log takes 10 s.
A disk that hangs gets through nothing, and is not excused. At first any running build counted, and a tester showed that one which only slept pinned its neighbours to a stopped disk.

That alone did not pass the tester's case. The disk's counters showed why: the stacks left during the 7 s in which it discarded the build's deleted folder, with no write at all.
A build's folder and unused releases are now deleted 4 MiB at a time, each followed by a timed sync and a rest, and that counts as the node's own work. The older pacing timed only the truncation, which returns before the disk hears of it.
And while the logs' syncs are late, each background write is followed by a rest as long as it took.

**Cost.** Background writes take up to twice as long beside late commits, and a deleted folder's room comes back later, unless under 512 MiB are free. A file system without one block device, such as btrfs, has no count, so there a build's own writes are not excused.

**Tests.** `TestTheNodesOwnBulkWorkExcusesASlowDiskButNoHungOne`, `TestABuildExcusesOnlyADiskThatGetsMuchDone`, `TestEmptyingRestsBetweenStepsAndSparesOtherNames` and `TestOnlyChoresThatGetAlongKeepTheDiskBusy`.
