# A Node app with `prom-client` crashed at the first scrape after a wake.

Status: fixed. Rank B.

**Found by** a model that looked for harm from [CPU clocks that start from zero](../open/cpu-clocks-run-back.md).

**Cause.** The library adds the difference of two readings of `process.cpuUsage()` to a counter, which throws for a negative one.

**Fix.** The shim adds the last reading before a sleep to all later ones. It knows a sleep by the clocks' new offsets, or by a reading that has run back.
Time between the last reading and the sleep is lost, so the count is low, but never falls. `process.resourceUsage()` is left as it is, and an image from before the fix keeps its old shim until it boots.

A thread or a child with its own `env` did not inherit `NODE_OPTIONS`, and still crashed. The shim now adds itself there. It does so only for `node` itself, and not under the permission model:
another program may run Node where the shim's file cannot be read, and that Node would not start. Children of `spawnSync` and its kind are left as they are.

**Tests.** `TestNodesProcessorTimeGoesOnAfterASleep`, and `internal/host/node_shim_test.go`.
