# `curl --http1.0` could not connect over HTTPS

Status: fixed. Rank C.

**Found by** the tester of clients, a model. `5369cf9` has it too.

**How it showed.** The handshake failed with "no application protocol". Without ALPN the same request worked.

**Cause.** That curl offers only `http/1.0`, which the server did not list.

**Fix.** It is listed, and such a connection is wrapped as any other of HTTP/1. A first test of a plain request passed without the wrapping, so the one of half-closed clients took its place. The fix costs nothing.

**Test.** `TestAClientThatHalfClosesGetsOnlyItsAnswers`, which now offers each protocol.
