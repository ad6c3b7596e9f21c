# Any client could crash a node by asking for an upgrade while its body was still coming

Status: fixed. Rank B2.

**Found by** the proxy tester, a model: `proxy/upgrade_with_body_kills_node.py`.

**How it showed.** After 11,000 to 52,000 such requests the node died in `bufio.(*Reader).Read`, with a slice out of range. No token was needed.

**Cause.** A streamed body is sent by a goroutine of its own, which reads through net/http's buffer of the connection. Nothing waited for it. On a 101 the
handler hijacked the connection and used the same buffer; the reset of an HTTP/1.0 client hijacked too; and after any early return net/http handed the buffer
to another connection. A panic outside a handler is not recovered.

**Fix** (`front/proxy/body.go`). The goroutine only borrows the reader. Before the handler returns, on either hop and after a panic too, it waits for the read
that is under way and makes later ones fail. A request with a streamed body loses its `Upgrade`, and nothing else hijacks. A `recover` in the goroutine was
left out: it would have hidden a race that can also mix two connections' bytes.

`Body.Close` cannot end an HTTP/1 read, as it waits for the same lock. A read deadline can, but net/http then cancels the connection's context for later
requests too. So the handler lets the read end by itself, or closes the socket.

**Cost.** An upgrade with a body of over 32 KiB or of unknown length is served as a plain request. WebSockets have no body.

**Test.** `TestARequestWithAStreamedBodyIsNotUpgraded`; the other tests of `upload_test.go` run the hand-back under the race detector.
