# A node that waited for its cluster reset large uploads, and did not answer HTTP/2 without TLS

Status: fixed. Rank C.

**Found by** a tester of the clients and connectors, a model: `clients4/joining_node_drops_upload.py`. `5369cf9` has it too.

**How it showed.** A client that sent 8 MB before it read got a broken pipe in place of the 503, and could not tell that a retry was safe.

**Cause.** The server that refuses until the node has joined closed with the body unread, and spoke only HTTP/1.

**Fix.** It answers, and then reads and drops the body for up to 30 s, as the proxy does. It speaks HTTP/2 without TLS too.

**What it could harm.** An HTTP/2 connection could stay with that server after the node has joined, and be refused for ever. It is ended after its requests, or 5 s with none.

**Tests.** `TestADoorRefusesAnUploadThatIsSentWholeBeforeItsAnswerIsRead` and `TestADoorRefusesHTTP2AndKeepsNoClientFromTheRealServer`.
