# An app with `--history none` was not archived.

Status: fixed. Rank A.

**Found by** a model that listed the manual's limits.

**How it showed.** Only `status` said so, and the app was lost with its cluster. The archiver also asked it for a point every 75 s, in vain.

**Cause.** An upload is the difference of two points, and such an app made none.

**Fix.** On a node with an archive it makes the routine points, and keeps only the newest and those that the archiver builds on. Marks and rewinds are still refused. Keeping the newest alone would have sent the whole app each minute.

**Left.** A disk that is too short for any point still [holds the archive back](../fixed/short-disk-holds-archive-back.md), since a point's shared blocks would make writes fail sooner. That shows as lag, and as a failure in `status`.

**Cost.** Rows that it deleted just before a sleep stay on its disks for up to a day.

**Test.** `TestAnAppWithoutHistoryIsArchived`.
