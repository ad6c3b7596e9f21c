# A request can wait without limit behind two slow disks, or on a stuck read if the app has no other replica or goes on writing to `/data`

Status: partly fixed. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 33.

**How it showed.** Requests waited 45 s behind slow commits. A request whose app read a file of its release, on a disk that never answered that read, never ended.

**Cause.** A request that has reached the app has no deadline, as the app may be slow by design. The node watched its own reads and its log, but does not see the app's reads of other files.

**Fix.** While anyone is in a stack, the node looks at the app's threads every 5 s. One that is in the same uninterruptible wait four times running counts as a stalled read, so the stack moves if the other replicas commit and one
has a quick disk. Its open requests get 502, after about 22 s. A parent that waits for a `vfork`ed child does not count. Nor does a wait while `/data` commits: a thread may be behind a long sync, and a wrong move costs the cache.

**Still open.** That last case, a stack with one replica, and a database or cache that hangs on a file of the system's. With two slow disks no home is better. A deadline would cut off slow apps with no fault, so none was added;
the queue is [bounded](bug-pool-grows.md) only by the node's descriptors and memory. A script for slow disks needed the device mapper, which the kernel lacked.

**Tests.** `TestHomeGivesUpAStackOnlyIfOneWaitInTheKernelLasts`, `TestAParentThatWaitsForItsVforkedChildIsNoBlockage`, and with the tag `long` `TestAStackThatHangsOnAFileOfItsReleaseMoves`.
`load/stuck_read_hangs_alone.py` in `test/known` has one replica, and is expected to fail.
