# When the disks of all of an app's replicas stall for seconds, its requests are refused as an overload, those that need no disk too if they take over a quarter as long as those that wait for it.

Status: partly fixed. Rank C.

**How it showed.** Once, at a load of 100 to 150, `TestChoresHoldBesideFullAndDamagedDisks` broke `undisturbed` with 77 failed calls. Those that were shown were 503s of one stack, each after 0.5 s. Its record was not kept.

**Cause.** Of the refusals that this load can meet, only the [overload limit's](../../../docs/proxy.md#overload) take 0.5 s. A later run, with other faults, showed 45 such refusals of its busiest stack, with that reason in the nodes' logs.
Its writes had been waiting for over 10 s, at a time when those of a second cluster on the same machine did too. The limit sees a queue that grows, and cannot tell whose it is.
`front/line` did not change with the life cycle.

The same went for the pages of an app that had just woken: [on the fleet](../../runs/whole-fleet.md) that limit was the commonest reason for refusing the requests that followed a wake.

**Fixed for pages.** A stack adds up its waits for pages. If those and its admission make a quarter of a request's time, its answer sets no limit. Clients who leave still do.

**Tried for disks, and undone.** Commits of over 100 ms were excused in the same way. But that wait is the stack's, and nothing says which requests share it. A tester, a model, overloaded an app that synced a file in the background,
on a disk that stalled 0.2 s in every 0.5 s. No limit was set: it answered 0 requests in 10 s instead of 197, and a lone one afterwards took 57 s. A higher share than a quarter would not help, since commits to far replicas can fill all the time.
A wait for pages ends with the image; one for commits need never end.

**Fixed for quick routes.** A method and path that is answered within 50 ms is not in the queue, so up to eight such requests go past the limit. An unknown route is tried, but after a slow one no other is for a second or eight answers.
In the script below, with reads that take no time, none of 50 was refused. In the model, 58% of such requests were refused and now none, and the overloaded route kept the same rate.
A quick route that turns slow adds up to eight requests to the queue, once.

**Fixed for slower routes.** A route also passes if it takes under a quarter of the slowest recent answer. A short queue keeps the 50 ms that way, and one behind a stalled disk, whose answers take many seconds, lets ordinary pages by.
In the model of the script below, reads of 100, 300 and 800 ms were refused 440, 435 and 455 times in 500, and now 0, 5 and 17 times. The overloaded route kept its rate. The time of the limit's last trial was tried first, and came too late: a trial takes minutes there.

**Left.** Routes that are nearly as slow as the queue, more than eight requests at once, and routes that are new while slow ones keep taking the tries. The writes themselves are refused, which is right: the app cannot take them.

**Seen again.** [The fleet's second run](../../runs/fleet-strict.md#what-fell-short) refused nothing for this reason without faults. With them, four busy stacks had 299 requests refused, 2 to 8 s after their wakes.
One had 228, most of them in one instant after it had answered nothing for 2.7 s. It had lost a replica, so each commit needed both others. On the homes of the other three, connections to the app timed out. What the apps waited for was not recorded.

**Not checked.** The wait for pages has only the proxy's test. Reads of files are not counted.

**Tests.** `TestRoutesThatPassTheQueueByAreNotRefused`, `TestNoFloodGetsPastTheLimitByItsRoutes`, `TestAQueueBehindThePlatformsPagesIsNoOverload`, `TestAQueueThatItsClientsLeaveIsLimitedWhoeverHoldsItUp`, and `load/stalled_disk_refuses.py` in `test/known`. That freezes the replicas' file system for one second after another, beside ten writes a second. `load/stalled_disk_refuses_slower.py` has reads of 100 ms, of which 47 in 50 were refused. `TestSlowerRoutesPassAQueueThatIsFarSlowerStill` is its model. `TestRoutesThatAreHalfAsSlowAsTheQueueAreStillRefused` is expected to fail.
The limit goes by answers, so the disk must let a few through: one freeze of 12, 17 or 24 s refused nothing. About 20 s into the longest, the home stopped the stack without a seal, and requests that need no disk got 502.
