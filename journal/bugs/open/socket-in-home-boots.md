# An app with a Unix socket in its home boots at each wake.

Status: open. Rank B.

**Found by** a model that tried to break the move of `HOME` to the volume. With `193cba1` the home was `/tmp`, and the same app woke from its image.

**Cause.** The engine saves no socket in `/data` (`describeUnix` in `engine/fdstate`), so the app sleeps by a clean stop. The socket's file outlasts that. An app that does not delete it then fails to bind, as it would on any server with a disk.

PM2's and gunicorn's folders [are kept off the volume](../../design/stop-first.md). For others, set `HOME=/tmp`. A fix would have the rebuild wait for the volume, delete the file and bind again.
