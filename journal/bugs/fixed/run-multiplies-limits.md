# Each `tidewell run` command gets the app's whole memory limit again.

Status: fixed. Rank B14.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** Twelve commands of an app with 128M held 100 MiB each.

**Cause.** `runGuest` in `host/run.go` makes a cgroup for each command, and commands are not counted.

**Fix.** A stack's commands have a common parent cgroup with the app's limits on memory and processes, and its backup tools have another. Builds had the same fault; those of one app now take turns on a node.
Putting commands under the app's own limit would have let a migration kill the serving version.

**Cost.** Commands that pass the limit together lose the largest of them. A command no longer takes a sandbox that was made ahead of time.

**Test.** `TestCommandsShareOneLimit` and `TestAnAppsBuildsTakeTurns`. The find was `run_multiplies_limits`.
