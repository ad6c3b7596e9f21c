# With one WebSocket open, a deploy that stops the old version first gave open requests 3 s, and not 30.

Status: fixed. Rank C.

**Found by** a tester, a model: three requests of 6 s got 502, with no fault.

**Cause.** The old version served on for 30 s while its connections were awaited. If one was left, all got the 3 s that are meant for streams, those that had just come too.

**Fix.** After those 30 s new requests are held, and the ones that came meanwhile get their own 30 s. WebSockets and event streams are not waited for again, or an app that always has some would be down for 30 s in each deploy.

**Cost.** Requests are held for as long as the slowest of those lasts, as they are without a WebSocket. Beside a stream and a long poll a second tester, a model, saw 11 to 17 s of 503, where the poll used to be cut. [That is partly fixed](../open/long-poll-holds-stop-first-deploy.md). An event stream that begins in the last seconds still has only 3 s.

**Test.** `TestARequestBesideAnEndlessStreamGetsItsOwnGrace`.
