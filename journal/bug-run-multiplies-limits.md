# Each `tidewell run` command gets the app's whole memory limit again.

Status: open. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** Twelve commands of an app with 128M held 100 MiB each.

**Cause,** from reading. `runGuest` in `host/run.go` makes a cgroup for each command, and commands are not counted.

**Test.** `tenants/run_multiplies_limits.py` in `test/known`, expected to fail.
