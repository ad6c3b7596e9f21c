# A Unix socket in a shared folder refuses connections unless it is shared by itself.

Status: partly fixed. Rank C.

**Found by** the author of [the overlays](../../design/own-overlays.md) and their tester, both models. `193cba1` had a plain mount there.

**Cause.** Linux finds a socket by its inode, and an overlay has inodes of its own.

**Fixed.** A socket that is shared by itself is a mount, which stayed with the old inode until the stack's next wake. The check of every 10 s now mounts the new one (`TestAnAwakeAppReachesASharedSocketThatWasMadeAnew`).
It now gets that mount also if its folder is shared too. Plain files are left alone: the old mount must go first, and a reader would meanwhile find the file empty.

**Not attempted** for folders. It takes a walk of each, again and again, and would open to every tenant sockets that the manual says are closed.

**Test.** `images/socket_in_shared_folder.py` in `test/known`, expected to fail.
