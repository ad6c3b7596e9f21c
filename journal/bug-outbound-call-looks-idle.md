# An app can be put to sleep in the middle of an outbound call, which is then reset.

Status: open. Rank C7.

Found at `5369cf9` by the tester of the proxy, a model.

**How it showed.** It happened while awaiting an answer over TLS 1.3, in a slow upload, in a slow download, on a kept connection after a pong, and while the
node was still connecting.

**Cause,** from reading. `host/egress/egress.go` takes any incoming byte for the answer, times a question from its first byte, and sees neither bytes that drain
from socket buffers nor a dial in progress.

**Test.** `proxy/tls_question_sleeps.py`, `proxy/slow_upload_sleeps.py`, `proxy/slow_download_sleeps.py`, `proxy/later_question_sleeps.py` and
`proxy/slow_connect_sleeps.py` in `test/known`, expected to fail.
