# The files of old releases that only points keep count against no room.

Status: open. Rank C.

**Found by** [the tester of points](../../runs/breaking-points.md#by-reading-only), a model, by reading.

**How it shows.** Points may name 30 releases, but the room that a deploy must leave counts only the last 10, and the history's room only volumes. So an app whose large releases share no files can take up to four times what was allowed for.
Its points, and these releases with them, all go once a disk is nearly full.

**Cause.** `bundlesOf` in `front/api/upload.go` reads `Releases`. With `AllReleases` history could make a deploy fail, so these bytes belong in the history's room.

**Test.** `backups/old_releases_exceed_room.py` in `test/known`, expected to fail. With a room of 128 MiB, points alone kept 256 MiB of releases, and 96 MiB when the same files were in `/data`. It counts the marks that stay, since every release's files stay on disk for an hour anyway.
