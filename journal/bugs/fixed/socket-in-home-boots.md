# An app with a Unix socket in its home boots at each wake.

Status: fixed. Rank B.

**Found by** a model that tried to break the move of `HOME` to the volume. With `193cba1` the home was `/tmp`, and the same app woke from its image.

**Cause.** The engine saved no socket or named pipe in `/data`, so the app slept by a clean stop. The socket's file outlasted that, and an app that did not delete it then failed to bind.

**Fix.** [A rebuild takes over the file, and a boot removes dead ones](../../design/sockets-on-the-volume.md). `TestSocketsInTheHome` in `test/e2e` covers both.
