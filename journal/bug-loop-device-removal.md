# On a busy node, an app with SQLite open in `/data` now and then boots at its wake.

Status: open. Rank C6.

Found at `5369cf9` by the tester of a stack's life cycle, a model.

**How it showed.** About one wake in 400 did, with 20 stacks on two cores.

**Cause,** from reading. The stack's loop device can be in mid-removal. `mountOnOwnDevice` in `store/volume/device.go` waits only 300 ms on `ENOENT`.

**Test.** `lifecycle/loop_device_boots_sqlite_app.py` in `test/known`, expected to fail.
