# A response that the app broke off stayed open while the client's upload was unfinished

Status: fixed. Rank C9.

**Found by** the proxy tester, a model: `proxy/cut_waits_for_upload.py`.

**How it showed.** The app exited in mid-response, with half of a body of 100,000 bytes still to come. The connection was open and silent 35 s later.

**Cause.** The cut was left to net/http, which first reads up to 256 KiB more of the request, with no deadline.

**Fix.** For HTTP/1 the proxy closes the socket itself, on both hops, and without the farewell of TLS. It costs nothing.

**Test.** `TestABrokenResponseIsCutThoughTheUploadIsUnfinished`.
