# A response that was broken off reached the client as a complete one

Status: fixed. Rank B6.

**Found by** the proxy tester, a model: `proxy/cut_response_looks_whole.py` and `proxy/http10_cut_by_entry.py`.

**How it showed.** `php -S` ends a body by closing. Killed at its memory limit, or stopped 30 s after a restart, it gave the client a 200 with a proper last
chunk and 4 of 10 rows. An HTTP/1.0 client whose entry node was killed got 7 of 50 rows and a clean close.

**Cause.** The kernel sends the same FIN for a killed process as for a close, and on both hops a FIN was the end of the body.

**Fix.**

- At the end of a connection from the node to the app, the read fails if the process is being stopped, if its cgroup's count of kills for memory has risen since
  the dial, or if its main process is exiting with a failure (`host/dialled.go`). That covers upgraded connections too, [except in a stop](../fixed/goodbye-is-cut.md).
- A socket to an HTTP/1.0 client is set to reset before the first byte of such a body, and to close cleanly only after the last (`relayBody`).

Asking only whether the stub has seen the process die would lose a race: sockets close before the parent is told. The count of kills rises before the signal is sent, and
`/proc` shows the exit status before the descriptors are closed, so both are in time.

**Limits.** A child process that crashes by itself, under a main process that lives, still ends such a body cleanly, as it would with no proxy: `TestABodyThatAChildBrokeOffEndsAsOnPlainLinux` has both. In doubt the
response is cut: one that an app finishes in its 10 s after `SIGTERM` counts as broken, if it has neither a length nor chunks.

**Cost.** One read of a cgroup file for each dial, and two more files for each body that ends by closing.

**Tests.** `TestOnlyAnEndThatTheAppMeantLooksClean`, `TestAnHTTP10BodyIsResetIfItsSocketClosesEarly`. The kill for memory is shown by the script only.
