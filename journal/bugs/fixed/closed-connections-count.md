# Outbound connections that the app had closed used up its 512 while the far end hung

Status: fixed. Rank C7.

**Found by** the proxy tester, a model: `proxy/closed_connections_count.py`.

**How it showed.** After 520 abandoned calls, a call to a healthy server was reset, also 82 s later.

**Cause.** The gateway passed the app's close on, and then read from the server without limit.

**Fix.** At the limit, the stalest connection that the app has ended is reset to make room (`makeRoom`), also one that is still being dialled. A time limit was the other choice, but a close
looks the same as a shutdown of the sending side, after which an app may rightly wait long; and 512 calls can be given up well within any such limit.

**Cost.** At the limit, a half-closed connection that still awaits its answer may be the one to go.

**Test.** `TestConnectionsThatTheAppHasClosedMakeRoom`.
