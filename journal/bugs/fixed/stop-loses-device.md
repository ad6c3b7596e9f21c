# Where nodes share a machine, a stop booted a large app that had a file open in `/data`.

Status: fixed. Rank B.

**Found by** a tester, a model, in 5 of 10 stops with heaps of 1.5 to 3.6 GB.

**Cause.** Held requests go on to the standby while the old processes still exit, and so still hold the volume's loop device. The standby waited 300 ms for it, took the spare, and could not use the image.

**Fix.** A home that wakes an image after a hand-over waits up to 10 s for a device that is still mounted. A takeover does not, since a paused home keeps it for good.

**Cost.** On a shared machine those requests wait for the old processes to end. Separate machines never meet the case.

**Test.** `TestADeviceWhoseLastMountIsEndingIsWaitedFor`.
