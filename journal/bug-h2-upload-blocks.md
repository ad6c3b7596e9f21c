# One HTTP/2 upload that its app does not read yet blocks all other uploads on that connection.

Status: open. Rank C9.

Found at `5369cf9` by the tester of the proxy, a model.

**How it showed.** A `POST` of 5 bytes to another app got 400 after 30 s.

**Cause,** from reading. With the defaults in `front/proxy/proxy.go`, one stream's window is as large as the connection's.

**Test.** `proxy/h2_upload_blocks_others.py` in `test/known`, expected to fail.
