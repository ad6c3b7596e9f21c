# When the disks of all of an app's replicas stalled for seconds, its requests were refused as an overload, those that need no disk too.

Status: fixed. Rank C.

**How it showed.** Once, at a load of 100 to 150, `TestChoresHoldBesideFullAndDamagedDisks` broke `undisturbed` with 77 failed calls. Those that were shown were 503s of one stack, each after 0.5 s. Its record was not kept.

**Cause.** Of the refusals that this load can meet, only the [overload limit's](../../../docs/proxy.md#overload) take 0.5 s. A later run, with other faults, showed 45 such refusals of its busiest stack, with that reason in the nodes' logs.
Its writes had been waiting for over 10 s, at a time when those of a second cluster on the same machine did too. The limit sees a queue that grows, and cannot tell whose it is.
`front/line` did not change with the life cycle.

The same went for the pages of an app that had just woken: [on the fleet](../../runs/whole-fleet.md) that limit was the commonest reason for refusing the requests that followed a wake.

**Fix.** A stack adds up its waits for pages, and for commits that take over 100 ms each. If those and its admission make a quarter of a request's time, that request sets no limit.
An app that floods a sound disk with quick commits is still limited.

**Cost.** An app that is truly overloaded while its disk is slow is limited only once that ends. A limit that was set before the stall stays.

**Not checked.** No storm was run again, so the wait for pages has only the proxy's test. Reads of files are not counted.

**Tests.** `TestAQueueBehindThePlatformsPagesOrDiskIsNoOverload`, `TestOnlySlowCommitsCountAsDelay`, and `load/stalled_disk_refuses.py` in `test/known`. It freezes the replicas' file system for one second after another, beside ten writes a second. In two runs before the fix, 49 and 50 of 50 requests that need no disk were refused.
The limit goes by answers, so the disk must let a few through: one freeze of 12, 17 or 24 s refused nothing. About 20 s into the longest, the home stopped the stack without a seal, and requests that need no disk got 502.
