# A request that comes just after its app's home has died can get a 502 that is not safe to retry.

Status: open. Rank C9.

Found at `5369cf9` by the tester of the proxy, a model. It covers known bug 42.

**How it showed.** 17 of 2,022 requests did, over three kills.

**Cause,** from reading. A node sends a request without asking first to a home that it has heard from lately (`freshTime` in `front/route/route.go`).

**Test.** `proxy/sent_to_dead_home.py` in `test/known`, expected to fail.
