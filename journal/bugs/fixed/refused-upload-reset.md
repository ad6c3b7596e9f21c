# A large upload that was refused got a reset in place of its 503

Status: fixed. Rank C9.

**Found by** the proxy tester, a model: `proxy/refused_upload_is_reset.py`.

**How it showed.** Six of six clients that send 20 MB before they read got `EPIPE`, and could not know that it was safe to send again.

**Cause.** The connection was closed with the body unread, at which the kernel resets it.

**Fix.** After any answer to an unfinished HTTP/1 upload, the proxy's own or the app's, the rest is read and dropped (`releaseBody`). The answer has been flushed
by then, and the request holds no seat and no pass.

**Cost.** A refused client may keep its connection, and send, for 30 s more. An upload that takes longer is still reset.

**Test.** `TestARefusedUploadCanBeSentWholeBeforeItsAnswerIsRead`.
