# An image that served or swept its `/data` published or deleted its other volumes.

Status: fixed. Rank A.

**Found by** a tester, a model, with downloads in `VOLUME /data` and accounts in `VOLUME /config`.

**Cause.** Persisted folders are kept in `/data/.persisted`. The manual says so, but whoever made the image has not read it.

**Fix.** Listings of `/data` leave that name out for an image's programs. We first spared commands, and a second tester, a model, deleted a volume by a cron line's `find /data -delete`. It can still be opened by name, as the manual has promised.

Backups see it, and so do apps that were deployed from a folder, since a job that copies `/data` elsewhere would otherwise lose those files without a word. A mount over the folder would have broken that path, and made a sweep fail.

**Test.** `imageBringsItsOwnRoot` in `test/e2e`.
