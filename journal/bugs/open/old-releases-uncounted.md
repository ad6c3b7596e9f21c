# The files of old releases that only points keep count against no room.

Status: open. Rank C.

**Found by** [the tester of points](../../runs/breaking-points.md#by-reading-only), a model, by reading. It has not been run.

**How it would show.** Points may name 30 releases, but the room that a deploy must leave counts only the last 10, and the history's room only volumes. So an app whose large releases share no files can take up to four times what was allowed for.
Its points, and these releases with them, all go once a disk is nearly full.

**Cause.** `bundlesOf` in `front/api/upload.go` reads `Releases`. With `AllReleases` history could make a deploy fail, so these bytes belong in the history's room.

**Test.** None. Every release's files stay for an hour anyway, so a script would have to outlast that.
