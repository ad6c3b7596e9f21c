# Outbound connections that the app has closed still count against its 512 while the far end hangs.

Status: open. Rank C7.

Found at `5369cf9` by the tester of the proxy, a model.

**How it showed.** After 520 abandoned calls, a call to a healthy server was reset, also 82 s later.

**Cause,** from reading. `carry` in `host/egress/egress.go` passes the close on and then reads from the server without limit.

**Test.** `proxy/closed_connections_count.py` in `test/known`, expected to fail.
