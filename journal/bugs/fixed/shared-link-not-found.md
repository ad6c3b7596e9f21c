# A socket, file or folder that was shared by a path with a link outside `/opt` was not found by that path.

Status: fixed. Rank C.

**Found by** a tester, a model, as a lead.

**How it showed.** With `--share /srv/current/socket`, where `current` leads to `v1`, a connection failed with `ENOENT`.

**Cause.** The mount is at the real path, and only the links in `/opt` were repeated.

**Fix.** The root has each link on the way to a shared path, except in hidden folders and where the sandbox has its own, such as `/tmp` and `/run`. Nothing more is mounted.
The root never changes, so such a link keeps its target until the node restarts, as the mount does.

**Test.** `TestWhatIsSharedThroughALinkIsFoundByThatName`.
