# `mremap` fails with `EFAULT` on a range of which one part was mapped before a sleep and another after it, and may by then have moved the first part.

Status: open. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** A reservation was made writable in two halves, and could then not be grown.

**Cause.** `mremap` takes one mapping, and the kernel joins neighbours only if they have the same userfaultfd and the same `anon_vma`. Only the half with pages was registered.

**Fix.** Empty neighbours of stored memory are registered too. That was not enough for a range with a read-only or closed middle, whose parts each got an `anon_vma` as they were
filled. So stored neighbours are now cut from one mapping that has had a page. Both apply to older images.

**Cost.** The first touch of such an empty neighbour goes through the pager, once for 128 pages. Up to 16 MB of reserved memory between two stored areas counts as committed.

**What that left.** A part that is mapped anew after the wake has no userfaultfd, so it does not join. Once it has been touched it has its own `anon_vma`, and never will. `realloc` does not do this.

**From Linux 6.17 the failed call may have moved a part.** With `MREMAP_FIXED` and an unchanged size, the kernel moves mapping by mapping, and stops at the first that has a userfaultfd. So if the range begins with the new part, that is at the target although the call gives `EFAULT`.
A tester, a model, saw that in 3 runs of 3, and not in one without a sleep.

**A fix that we built and dropped.** `mmap(MAP_FIXED)` over registered memory waits until its unmap event is read. Before reading any event the pager asked the process's threads for such a call, and registered the new range.
That made the script pass. But an event's kind is not known until it is read, so every `madvise` and `munmap` paid: with 50 threads about 1,400 µs against 50, and 8,500 beside one busy thread, while the process's faults waited.
Allocators make those calls all the time, so that would stall ordinary apps to mend a rare one. It also missed a part that is mapped where nothing was, which sends no event.

**Mending it at the `mremap`** would spare the allocators. We tried that in a program of its own, with a userfaultfd for writes and halves of 4 MB.

| Way | Joined, of 20 |
|---|---|
| As now | 0 |
| At the `mremap`, unregister the old half | 0 |
| At the `mremap`, register the new half | 0 |
| Unregister before the `mmap`, or register before the first touch: the two ways rejected here | 20 |
| At the `mremap`, copy the new half out, map and register it anew, and copy it back | 20, in 4.4 ms against 0.06 |

Only the last is new. It would lose other threads' writes unless they were stopped, which [fails their waits](fork-splits-discard.md), and each `mremap` would have to be held, which [a signal can fail](../fixed/held-calls-interrupted.md).

**A fix for the half-made move, which we built and dropped.** The filter held each `MREMAP_FIXED` call of unchanged size. If the range was only partly registered, the pager loaded it, unregistered it and let the call go on.
The whole range then moved, in whole and in paged wakes. But all such calls must be held, since a filter cannot see mappings. Of 5,000 ordinary moves of one mapping, under a timer whose handler lacks `SA_RESTART`:

| The timer's period | Failed with the hold, in three runs | Failed now |
|---|---|---|
| 10 ms | 7 to 11 | 0 |
| 1 ms | 64 to 86 | 0 |
| 100 µs | 646 to 874 | 0 |

`TestALargeProcessForksAndRemapsAsIfItHadNotSlept` failed 10 times of 10. That is [a fixed bug](../fixed/held-calls-interrupted.md) brought back, for far more programs than move two mappings at once.

**Why nothing else can stop it.** The kernel moves the new part before it looks at the old one, and sends no event before the call, nor after it unless the target was registered. So only a filter is in time, and it has four verdicts besides letting the call pass.
An error would fail every fixed move, a hold is the above, `SIGSYS` kills a thread that has blocked it, and a tracer makes ignored signals end other waits.

**No userfaultfd at all** would cure both halves for a process that is loaded whole, which has one only to note its writes. Each save would then compare all its pages: with 64 MB that took 33 to 52 ms, against 13 to 36.
Every app would pay that at each sleep, and the same program would still fail whenever a busy node paged it. So we did not build it. Soft-dirty bits need no userfaultfd, but our kernel lacks them.

**Why it is still open.** Linux never promises to join mappings, and gives the same `EFAULT` in a forked child. Loading all memory and then unregistering it cures this, but with a heap of 256 MB that wake took 500 ms against 40 to 90.
We added no setting for it: few could know that they need it.

**Plain Linux does the same.** A forked child gets the same `EFAULT`, which mremap(2) allows for mappings of different types.

**Tests.** `TestARangeThatIsOpenedUpAcrossASleepIsOneMapping` and `TestMappingsFromBeforeAndAfterASleepMoveOneByOne`. The last assertion of the second is expected to fail, and from Linux 6.17 so is that of `TestAMoveOfMappingsFromBeforeAndAfterASleepLosesNoByte`.
