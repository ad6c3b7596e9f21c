# Where nodes share a machine, an app that was taken over booted after its next sleep if it had a file open in `/data`.

Status: fixed. Rank C.

**Found by** the core's tester, a model: in 2 of 2 runs of a script, and six times in half an hour of mixed faults. `5369cf9` has it too, for SQLite.

**How it showed.** The home is paused, and another node takes the app over. However much later the app sleeps, it does so by a clean stop: "whose volume has no device number of its own".
It loses its memory once. Its data is whole. Nodes on separate machines are not affected, but those of `tidewell dev` are.

**Cause.** The volume's loop device follows from the stack's identity, and the kernel has one set of them. The former home still holds it. After 300 ms `mountOnOwnDevice` gave up, and the volume was
mounted plainly. A mount cannot change its number while the app runs.

**Fix.** If the device is busy, the volume takes a spare, whose name follows from the stack and the epoch. The seal records that name beside the image, and each later wake asks for it.
Waiting for the first device would make a takeover wait for a node that may never go on. Ignoring the number is what [corrupted SQLite](../fixed/sqlite-device-number.md).

**What it could harm.** A wake on the wrong device. The check of the image's device numbers is unchanged, so that wake boots: we saw it do so with the name left out of the seal, which is what an earlier release reads.
A node without loop devices tries no spare, and waits no longer than before.

**Cost.** One more optional field in the seal.

**Tests.** `TestAVolumeWhoseDeviceIsTakenGetsTheSpare` and `TestAnOpenDatabaseKeepsItsImageAfterATakeoverOnTheSameMachine`. The find was `takeover_loses_device`.
