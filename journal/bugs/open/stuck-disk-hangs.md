# A request can wait without limit behind two slow disks, or on a stuck read if the app goes on writing to `/data`, or has begun its answer and cannot move.

Status: partly fixed. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 33.

**How it showed.** Requests waited 45 s behind slow commits. A request whose app read a file of its release, on a disk that never answered that read, never ended.

**Cause.** A request that has reached the app has no deadline, as the app may be slow by design. The node watched its own reads and its log, but does not see the app's reads of other files.

**Fix.** While anyone is in a stack, the node looks at the app's threads every 5 s. One that is in the same uninterruptible wait four times running counts as a stalled read, so the stack moves if the other replicas commit and one
has a quick disk. Its open requests get 502, after about 22 s. A parent that waits for a `vfork`ed child does not count. Nor does a wait while `/data` commits: a thread may be behind a long sync, and a wrong move costs the cache.

A stack that cannot move, as with one replica, now gives up its requests. Once a wait has lasted for seven looks, each request that has stood still for 30 s with no answer gets 502. The app keeps running, and keeps its cache.

If no commit at all succeeds for 20 s, open requests are cut off, and the stack [keeps its cache](../../design/life-cycle.md#a-stall-is-a-phase).

**What it could harm.** The node cannot tell which requests wait for the hung thread, so beside one a long poll of over 30 s gets 502 too. Quick requests, uploads that move, and streams are left alone, as is any app that is only slow.

**Still open.** A wait while `/data` commits, an answer that has begun on a stack that cannot move, and a database or cache that hangs on a file of the system's. With two slow disks no home is better. A plain deadline would cut off slow apps with no fault, so none was added;
the queue is [bounded](../open/pool-grows.md) only by the node's descriptors and memory. A script for slow disks needed the device mapper, which the kernel lacked.

**Tests.** `TestHomeGivesUpAStackOnlyIfOneWaitInTheKernelLasts`, `TestAParentThatWaitsForItsVforkedChildIsNoBlockage` and `TestOnlyARequestThatStandsStillInAHungAppIsGivenUp`. With the tag `long`, `TestAStackThatHangsOnAFileOfItsReleaseMoves`
and `TestARequestThatHangsOnAFileEndsThoughItsStackCannotMove`. `load/stuck_read_hangs_alone.py` in `test/known` has one replica and an answer that has begun, and is expected to fail.
