# On one kind of machine, stacks are not renewed when a node's `/usr` is an overlay, and `fleet-share`'s sleepers booted.

Status: open. Rank C8.

From the developers' own runs; they are models.

**How it shows.** On a virtual machine with Linux 6.18, [one run of `fleet-share`](../../runs/full-storm-of-c1282c40.md#fleet-share-failed) had 13 cold starts and 2 refusals of 15, and a stack that was not renewed. A script that also gives each node an overlay of `/usr` saw no renewal there in 90 s, six times of six.
Scenarios without that overlay wake from their images there. On Linux 7.3 both work, on one machine and [on many](../../runs/fleet-share-on-machines.md).

**Cause.** Not known. Our first guess, a short disk, cannot explain the script, whose stacks are few.

**Test.** None.
