# A pipelined request was refused by an idle app

Status: fixed. Rank C9.

**Found by** the proxy tester, a model: `proxy/pipelined_refusal.py`.

**How it showed.** Behind a request of 4.5 to 4.9 s, the second got 503 in 9 of 9 pairs.

**Cause.** The time since the socket's last byte counted as time lost to a starved node, so the request's hold was over before its first try.

**Fix.** A request's time counts from the end of the exchange before it on that connection, if that is later. It costs nothing.

**Test.** `TestAPipelinedRequestHasItsOwnTimeToWait`.
