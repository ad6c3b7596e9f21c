# At each orderly restart, a node answers 503 between opening its ports and joining its cluster.

Status: fixed. Rank C.

**Found by** a developer, a model, whose [count of requests](../../runs/bills-through-planned-steps.md) had 45 refusals in one roll of five nodes that the bill lacked.

**Cause.** A node listens at once, so that nobody hangs while it waits for its neighbours, and refused until it was ready. That takes about 0.2 s. A browser that finds a port closed tries the name's next address, but it shows a 503.
The checker excuses those calls, since a load balancer would not have sent them. The manual also allows plain DNS.

**Fix.** For the first 2 s the doors of the apps accept nothing. Visitors wait in the kernel's queue, and the real server takes them from there. The proxy counts its 5 s from a request's arrival in the kernel, so that deadline holds. The API's door still refuses at once, and says why.

**Cost.** A node that takes longer still refuses, now after up to 2 s.

**What it broke.** A tester, a model, got a 503 over HTTPS after 5.9 s. There the request is sent only after the handshake, so its own age in the kernel missed the wait. We had seen that and let it pass, since the promise counts from the request. A visitor counts from the click.
The listener now notes how long the handshake lay in the queue, and the requests that follow it inherit that. This also covers a starved node. `TestSoDoesTheTimeThatItsHandshakeLayThere` shows it.

**Tests.** `TestAVisitorWhoComesDuringAShortStartIsServed`. `TestTheBillEqualsTheVisitorsCountThroughEveryPlannedStep`, in `make test-long`, failed at its roll without the fix.
