# A node that is killed in an upload leaves the unfinished object in the archive.

Status: open. Rank C.

**Found by** [the archive's tester](../../runs/breaking-archive.md), a model, in a folder. By reading, S3 keeps the parts of an object of over 1 MiB.

**How it shows.** It takes room, and no restore reads it. In a folder its name begins with a dot, and it can be deleted once it is a day old. In S3, a lifecycle rule that aborts incomplete multipart uploads removes it.

**Cause.** Only the uploader cleans up after a failure, and listings leave such objects out.

**Test.** `backups/killed_upload_stays.py` in `test/known`, expected to fail. It uses a folder, not S3.
