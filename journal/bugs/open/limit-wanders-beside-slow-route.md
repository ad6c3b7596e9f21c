# Beside a slow route, an app is now and then still slow two seconds after its overload.

Status: open. Rank C.

**Found by** the developers, who are models, in the model of `internal/front/line`.

**How it shows.** An app with two workers of 20 ms is overloaded for a minute, and as many requests go to a route that takes 300 ms and does not queue.
In 2 of 600 runs, a request that came over two seconds after the overload took 492 or 708 ms, where 400 ms counts as normal. None was refused then.
The runs were the test's "beside slow routes" cases with 2 to 101 as the second word of the `ties` seed in `newWorld`; 56 and 65 show it.

**Cause.** A trial that by chance does not follow the limit makes its time the new calm one, queue and all, and the limit climbs from there. See [overload](../../design/overload.md).

**Tried.** Answers that are a quarter slower at the same rate now count as a queue, whatever the trial says. That took it from 5 seeds of 1,200, after [other changes](slow-app-is-swamped.md) to the limit, to one.

**Test.** `TestALimitStillWandersBesideASlowRoute` replays that seed, at 658 ms, and is expected to fail. The seed that showed it before must now pass.
