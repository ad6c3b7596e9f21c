# A deploy that stopped the old version first refused every request for up to 30 s, if a long poll was open beside a stream or another poll.

Status: fixed. Rank C.

**Found by** a tester, a model: with one event stream and one poll of 25 s, quick requests got 503 for 11 and 17 s. It came with [the fix that gave such a poll its 30 s](websocket-shortens-grace.md).

**Cause.** Once the first 30 s or two reprieves were spent, all new connections were held until the last slow request had ended.

**Fix.** There are two more reprieves, in which only the routes of the slow requests are held, as in a drain. Numbers in a path do not make another route. Requests are followed only during such a wait.

**Cost.** Each reprieve holds all requests for up to 1 s, and can add 30 s to the deploy. A held poll gets 503 after 4.5 s. An app with slow requests on ever new routes, or with only one route, still [refuses while they end](deploy-waits-behind-slow-request.md).

**Test.** `TestALongPollBesideAStreamHoldsOnlyItsOwnRoute`.
