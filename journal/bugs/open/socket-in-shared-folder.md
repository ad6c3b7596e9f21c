# A Unix socket in a shared folder refuses connections unless it is shared by itself, and an awake app misses it once its server has made it anew.

Status: open. Rank C.

**Found by** the author of [the overlays](../../design/own-overlays.md) and their tester, both models. `193cba1` had a plain mount there.

**Cause.** Linux finds a socket by its inode, and an overlay has inodes of its own. A socket that is shared by itself is a mount, which stays with the old inode until the stack's next wake.

**A way.** The check that covers replaced files every 10 s could mount the new socket too. Finding the sockets in a folder takes a walk of it.

**Test.** `images/socket_in_shared_folder.py` in `test/known`, expected to fail. It shows the refusal, and not the socket that is made anew.
