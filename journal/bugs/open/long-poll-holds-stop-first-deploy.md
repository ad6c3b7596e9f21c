# A deploy that stops the old version first can refuse requests for up to 30 s, if they share a long poll's route or slow ones come on ever new routes.

Status: partly fixed. Rank C.

**Found by** a tester, a model: with one event stream and one poll of 25 s, quick requests got 503 for 11 and 17 s. It came with [the fix that gave such a poll its 30 s](../fixed/websocket-shortens-grace.md).

**Cause.** Once the first 30 s or two reprieves were spent, all new connections were held until the last slow request had ended.

**Fix.** There are two more reprieves, in which only the routes of the slow requests are held, as in a drain. Numbers in a path do not make another route. Requests are followed only during such a wait.

**Cost.** Each reprieve holds all requests for up to 1 s, and can add 30 s to the deploy. A held poll gets 503 after 4.5 s.

**What is left.** Quick requests on a poll's route are held with it, and get 503 too. For an app with one route, as with GraphQL, that is every request. And once the reprieves are spent, as by slow requests on ever new routes, [all wait for the slowest](../fixed/deploy-waits-behind-slow-request.md). Nothing tells a poll from a quick request before it has run.

**Tests.** `TestALongPollBesideAStreamHoldsOnlyItsOwnRoute`, and `TestAQuickRequestOnALongPollsRouteIsServedDuringADeploy`, expected to fail.
