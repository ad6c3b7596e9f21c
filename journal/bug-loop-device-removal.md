# On a busy node, an app with SQLite open in `/data` now and then booted at its wake.

Status: fixed. Rank C6.

**Found by** the tester of a stack's life cycle, a model: `lifecycle/loop_device_boots_sqlite_app`. About one wake in 400 did, with 20 stacks on two cores.

**Cause.** Idle loop devices are removed 2 s after any sleep. One in mid-removal gives `ENXIO` and then `ENOENT`, and only the first was waited out. The mount fell back to a plain one, whose device number did not match the image.

**Fix.** Both errors get 5 s. The script then saw no boot in 907 wakes.

**Cost.** Where `/dev` never shows new loop devices, each mount of `/data` waits those 5 s before it falls back.

**Test.** Only that script. Nothing can hold the kernel in mid-removal for a Go test.
