# The request after an upload that was answered early got no answer

Status: fixed. Rank B. It was never released.

**Found by** a tester of the proxy's fixes, a model: `clients2/early_answer_breaks_next.py`.

**How it showed.** An app accepted an upload with a chunked 202, and the client paused for 0.6 s in its body. Its next request on that connection failed, 33 times of 33.

**Cause.** For a client that pauses, [an earlier fix](../fixed/upload-outlives-request.md) writes the response's last chunk itself. net/http would write a second one, so the
proxy closed the connection, although the header had promised to keep it.

**Fix.** The layer between net/http and the client leaves out what is written from then until the connection is idle (`clientConn.isEnded`), and the connection stays.
Announcing the close instead would have invited the client to stop sending.

**Cost.** None.

**Test.** `TestAConnectionServesOnAfterAPauseInAnAnsweredUpload`.
