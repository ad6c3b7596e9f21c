# Where nodes share a machine, an app that was taken over boots after its next sleep if it has a file open in `/data`.

Status: open. Rank C.

**Found by** the core's tester, a model: in 2 of 2 runs of a script, and six times in half an hour of mixed faults. `5369cf9` has it too, for SQLite.

**How it shows.** The home is paused, and another node takes the app over. However much later the app sleeps, it does so by a clean stop: "whose volume has no device number of its own".
It loses its memory once. Its data is whole. Nodes on separate machines are not affected, but those of `tidewell dev` are.

**Cause.** The volume's loop device follows from the stack's identity, and the kernel has one set of them. The former home still holds it. After 300 ms `mountOnOwnDevice` gives up, and the volume is
mounted plainly. A mount cannot change its number while the app runs.

**No fix was tried.** Waiting for the device would make a takeover wait for a node that may never go on. Ignoring the number is what [corrupted SQLite](bug-sqlite-device-number.md).
A second device could serve, if the image recorded which one it had and each wake asked for that.

**Test.** `test/known/cluster/takeover_loses_device.py`, expected to fail.
