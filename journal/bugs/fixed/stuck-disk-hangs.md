# A request could wait without limit behind slow disks, or on a stuck read.

Status: fixed. Rank C9.

From the developers' own runs and reading; they are models. It is known bug 33.

**How it showed.** Requests waited 45 s behind slow commits. A request whose app read a file of its release, on a disk that never answered that read, never ended.

**Cause.** A request that has reached the app has no deadline, as the app may be slow by design. The node watched its own reads and its log, but does not see the app's reads of other files.

**Fix.** While anyone is in a stack, the node looks at the app's threads every 5 s. One that is in the same uninterruptible wait four times running counts as a stalled read, so the stack moves if the other replicas commit and one
has a quick disk. Its open requests get 502, after about 22 s. A parent that waits for a `vfork`ed child does not count. Nor does a wait while `/data` commits: a thread may be behind a long sync, and a wrong move costs the cache.

A stack that cannot move, as with one replica, now gives up its requests. Once a wait has lasted for seven looks, each request that has stood still for 30 s with no answer gets 502. The app keeps running, and keeps its cache.

If no commit at all succeeds for 20 s, open requests are cut off, and the stack [keeps its cache](../../design/life-cycle.md#a-stall-is-a-phase).

**What it could harm.** The node cannot tell which requests wait for the hung thread, so beside one a long poll of over 30 s gets 502 too. Quick requests, uploads that move, and streams are left alone, as is any app that is only slow.

**The other waits** end in the same way, and move nothing:

- behind slow disks, once commits of over 0.5 s each have filled three quarters of the time at seven looks in a row. A first version took 100 ms, and so would have cut a long import on far replicas;
- on a wait while `/data` commits, or one of the database or the cache, after twelve looks, so that a long sync has a minute;
- in an answer that has begun, which is cut once it has stood still for 30 s. Time that it waits for its client does not count.

A plain deadline would cut off slow apps with no fault, so none was added. Event streams and WebSockets may be silent for ever, and are left alone.
These limits are longer than the 15 s of `ends`, which counts from the end of the fault. Slow disks are shown only in the simulation, as the kernel lacked the device mapper.

**Tests.** `TestHomeGivesUpAStackOnlyIfOneWaitInTheKernelLasts`, `TestAParentThatWaitsForItsVforkedChildIsNoBlockage` and `TestOnlyARequestThatStandsStillInAHungAppIsGivenUp`. With the tag `long`, `TestAStackThatHangsOnAFileOfItsReleaseMoves`
and `TestARequestThatHangsOnAFileEndsThoughItsStackCannotMove`. `load/stuck_read_hangs_alone.py` in `test/known` has one replica and an answer that has begun. `TestAnAnswerThatHasBegunIsCutOnlyIfItStandsStillInAHungApp`,
`TestADatabaseThatHangsInTheKernelEndsItsRequestsAndStays` and `TestAStackBehindSlowDisksCountsAsHungUntilTheyRecover` have the other waits.
