# Beside a slow route, an app is now and then still slow two seconds after its overload.

Status: open. Rank C.

**Found by** the developers, who are models, in the model of `internal/front/line`.

**How it shows.** An app with two workers of 20 ms is overloaded for a minute, and as many requests go to a route that takes 300 ms and does not queue.
In 2 of 600 runs, a request that came over two seconds after the overload took 492 or 708 ms, where 400 ms counts as normal. None was refused then.
The runs were the test's "beside slow routes" cases with 2 to 101 as the second word of the `ties` seed in `newWorld`; 56 and 65 show it.

**Cause.** Not confirmed. Both routes share one limit, which wanders. See [overload](../../design/overload.md).

**Test.** `TestALimitStillWandersBesideASlowRoute` in `internal/front/line`, with the tag `long`, passes only while the bug shows. It replays the one seed of 600 that did, at 525 ms. Without the slow route none of them did.
