# Over HTTP/2, an answer below 300 does not end while the app keeps its connection and has stopped reading the upload.

Status: open. Rank C.

**Found by** a tester of the clients and connectors, a model, beside [the same hang over HTTP/1.1](../fixed/unread-upload-hangs-answer.md).

**How it shows.** A Node app pauses a 50 MB upload and answers 200. curl has the status, and gives up waiting for the end after 20 s. If the app reads on, it takes 0.1 s.

**Cause.** An HTTP/2 answer ends when its handler returns, and that ends the upload too. So the proxy stays until the upload is over or the app has closed.

**Why it is left.** Ending sooner would cut an upload that a slow app has accepted, and the proxy cannot tell that app from one that has stopped for good.

Three other ways were weighed, and not built. Go's server has no call that ends a response and goes on reading its request. A reset after a long pause would turn a slow app's success into a failure.
Taking the rest of the upload onto the node's disk would end the answer and lose nothing, but lets any client fill that disk.

**Test.** `proxy/h2_answer_waits_for_upload.py` in `test/known`, expected to fail.
