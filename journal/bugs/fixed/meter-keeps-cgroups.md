# Under cgroups v1, `tidelab bench cycle` ended with an error, and left its nodes' cgroups for good.

Status: fixed. Rank C11.

**Found by** a developer, a model, who ran the tests of the tag `long`. It came with [a fix](../fixed/database-escapes-cpus.md), and is not in `5369cf9`.

**How it showed.** `TestCycleCountsEachRound` failed with "device or resource busy".

**Cause.** Nodes now make cgroups under `cpuacct` too, beneath the one with which the benchmark counts processor time. The benchmark kills its nodes, so theirs were left, and its own could not be removed.

**Fix.** It removes all that is beneath its own, and waits up to a minute for the last processes to die. Only that scenario is touched.

**Test.** `TestMeterRemovesTheCgroupsThatKilledNodesLeave`.
