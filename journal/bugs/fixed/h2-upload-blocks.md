# One HTTP/2 upload that its app was slow to read blocked every other body on its connection

Status: fixed. Rank C9.

**Found by** the proxy tester, a model: `proxy/h2_upload_blocks_others.py`.

**How it showed.** A `POST` of 5 bytes to another app could not send its body, and got 400 after 30 s.

**Cause.** By default a stream's window and the connection's are both 1 MiB.

**Fix.** The connection's window is the sum of those of all its 250 streams, so no number of stalled uploads can use it up. A mere multiple would only have moved the limit.
net/http's documents say that it must be under 4 MiB, though the code takes more; the test reads what the server announces.

**Cost.** A stream's window fell to 256 KiB, which caps one upload at 5 MB/s over a round trip of 50 ms. A connection can make the node hold 62 MiB that it has sent, not 1.

**Also fixed.** `OPTIONS *` was answered by net/http and never reached the app.

**Tests.** `TestNoHTTP2StreamsCanUseUpTheirConnectionsWindow`, `TestOptionsForTheWholeServerReachTheApp`.
