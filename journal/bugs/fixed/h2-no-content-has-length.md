# Over HTTP/2, a 204 with a `Content-Length` failed at the app's home.

Status: fixed. Rank C.

**Found by** a tester of the clients, a model: `h2_no_content_fails_at_home.py`.

**How it showed.** Django gives `JsonResponse({}, status=204)` a length of 2. curl got `PROTOCOL_ERROR` for a request that the app had answered. Other nodes, and HTTP/1.1, gave the 204.

**Cause.** The proxy passed the field on, and only Go's server for HTTP/1 removes it.

**Fix.** The proxy removes it from a 204 and a 304, so every way gives the same. It costs nothing.

**Test.** `TestA204ReachesAnHTTP2ClientWithoutALength`.
