# A client that had shut down its sending side was sent a `100 Continue` that it had not asked for

Status: fixed. Rank B12.

**Found by** the developers, who are models, as known bug 19. The proxy tester, a model, wrote `proxy/unasked_continue.py`.

**How it showed.** Once its request was 5 s old, such a client got a 100 before the answer. Small clients take the first status line for the answer.

**Cause.** A client that has left and one that has only stopped sending both send a FIN. Only a write tells them apart, and the 100 was that write.

**Fix.** The proxy writes `HTTP/1.`, with which every response begins, and leaves those bytes out of what net/http writes next (`front/proxy/listen.go`). The client gets exactly
the bytes that it would have got, some of them early. It works for HTTP/1.0 too.

| Tried or weighed | Verdict |
|---|---|
| Finish the status line by hand, and let net/http's own become the value of a header | Built first, in six lines. Valid HTTP, but the response held two status lines, and the script was right to object. |
| Hijack, and write the response by hand | Loses the requests that are pipelined behind it. |
| No probe, only TCP's keep-alive | A closed socket answers those for a minute. |
| A wrapper between net/http and the connection | Shipped. It must lie above TLS, where net/http wants its own type for HTTP/2, so the listener now does the handshake and wraps only HTTP/1. |

**Cost.** A client's timer for the first byte stops early.

**Tests.** `TestAClientThatHalfClosesGetsOnlyItsAnswers`, `TestBothProtocolsAreServedOverTLS`. `TestAClientThatHalfClosesGetsItsAnswer` no longer allows a 100.
