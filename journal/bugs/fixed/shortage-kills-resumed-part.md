# A node that was short of descriptors could kill a part that it had just woken.

Status: fixed. Rank C.

**Found by** `TestAShortageOfDescriptorsCostsNoImage`, once, under the race detector at a load of 270 on 32 cores.

**How it showed.** "db is stopped: it exited with status 137". PostgreSQL recovered, and the app was restarted and lost its memory. No row was lost.

**Cause.** A rebuild that lacks descriptors is tried again. But after the resume, the usher lists each process's threads in `/proc`, and killed the tree if it could not. The image is spent by then.
So a neighbour's rebuild had to take the last descriptor in just that moment. We had also suspected the request's deadline, but a start does not run under it.

**Reproduced** by taking all descriptors away just before PostgreSQL's resume: the same restart and the same wrong count, in 2 runs of 2. The line with the status was dropped from the log in that shortage. Chance alone did not do it in eight sweeps of 40 to 84 descriptors.
With the fix, a stack kept all three parts with 0, 1 or 3 descriptors left at the resume of each.

**Fix.** The usher waits until the shortage ends or the tree is killed. Its threads are parked meanwhile. A wake that goes well makes no further call.
A thread whose status cannot be opened for a shortage no longer counts as dead. By reading, the usher would have left it parked for good.

We did not make every read of `/proc` wait: rebuilds would then keep their descriptors while they waited for each other's.

**A second fault,** in one of those sweeps: "start stub: bad file descriptor". Go's `ForkExec` needs a number above the highest that it passes on, and fails with `EBADF` if the limit denies that.
If the shortage had just ended, the start was not tried again. That error now counts as a shortage.

**What remains,** by reading. In such a shortage the usher does not wait for due timers, or for a leader to take a pending signal first. It may also give the loader the wrong numbers for a library on an overlay.

**Tests.** `TestAResumedTreeOutlastsAShortageOfDescriptors`, `TestAShortageOfDescriptorsMakesNoThreadSeemDead`, `TestAStartAtTheTopOfTheDescriptorTableFailsAsAShortage`.
