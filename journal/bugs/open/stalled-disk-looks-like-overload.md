# When the disks of all of an app's replicas stall for seconds, its requests are refused as an overload, those that need no disk too.

Status: open. Rank C.

**How it showed.** Once, at a load of 100 to 150, `TestChoresHoldBesideFullAndDamagedDisks` broke `undisturbed` with 77 failed calls. Those that were shown were 503s of one stack, each after 0.5 s. Its record was not kept.

**Cause.** Of the refusals that this load can meet, only the [overload limit's](../../../docs/proxy.md#overload) take 0.5 s. A later run, with other faults, showed 45 such refusals of its busiest stack, with that reason in the nodes' logs.
Its writes had been waiting for over 10 s, at a time when those of a second cluster on the same machine did too. The limit sees a queue that grows, and cannot tell whose it is.
`front/line` did not change with the life cycle.

The manual allows such a refusal, and the checker does not. So the test fails when its machine's disk stalls. A stall of 30 s or more also breaks `outcomes`, as 1 of 7 runs did at a load of 500.

**Test.** `load/stalled_disk_refuses.py` in `test/known`, expected to fail. It freezes the replicas' file system for one second after another, beside ten writes a second. In two runs 49 and 50 of 50 requests that need no disk were refused.
The limit goes by answers, so the disk must let a few through: one freeze of 12, 17 or 24 s refused nothing. About 20 s into the longest, the home stopped the stack without a seal, and requests that need no disk got 502.
