# A request that is pipelined behind one of nearly 5 s gets 503 from an idle app.

Status: open. Rank C9.

Found at `5369cf9` by the tester of the proxy, a model.

**How it showed.** It did 9 times of 9, with an app that closes after each answer.

**Cause,** from reading. `queueTime` in `front/proxy/deadline.go` counts the wait behind the first request against the deadline of the second.

**Test.** `proxy/pipelined_refusal.py` in `test/known`, expected to fail.
