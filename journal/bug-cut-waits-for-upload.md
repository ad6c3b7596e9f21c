# A response that the app broke off stays open while the client's upload is unfinished.

Status: open. Rank C9.

Found at `5369cf9` by the tester of the proxy, a model.

**How it showed.** The connection was still silent after 35 s.

**Cause,** from reading. `relay` in `front/proxy/exchange.go` leaves the cut to net/http, which first reads more of the body, with no deadline.

**Test.** `proxy/cut_waits_for_upload.py` in `test/known`, expected to fail.
