# A large upload that is refused gets a reset in place of its 503.

Status: open. Rank C9.

Found at `5369cf9` by the tester of the proxy, a model.

**How it showed.** Six of six clients that send before they read got `EPIPE`.

**Cause,** from reading. The proxy closes the connection with the body unread, so the kernel resets it.

**Test.** `proxy/refused_upload_is_reset.py` in `test/known`, expected to fail.
