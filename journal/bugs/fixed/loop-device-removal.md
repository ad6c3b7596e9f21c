# On a busy node, an app with SQLite open in `/data` now and then booted at its wake.

Status: fixed. Rank C6.

**Found by** the tester of a stack's life cycle, a model: `lifecycle/loop_device_boots_sqlite_app`. About one wake in 400 did, with 20 stacks on two cores.

**Cause.** Idle loop devices are removed 2 s after any sleep. One in mid-removal gives `ENXIO` and then `ENOENT`, and only the first was waited out. The mount fell back to a plain one, whose device number did not match the image.

**Fix.** Both errors are waited out, for up to 5 s. The first version did so for any `ENOENT`, which would have added 5 s to every wake in a container whose `/dev` never shows new devices.
So `ENOENT` counts only once the kernel has stopped listing the device too.

**Cost.** None.

**Test.** `TestOnlyADeviceThatIsBeingRemovedIsWaitedForAtLength`. Nothing can hold the kernel in mid-removal, so the race itself has only the script.
