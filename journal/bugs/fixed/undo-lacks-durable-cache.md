# Undoing a rewind did not bring back a durable cache's jobs.

Status: fixed. Rank A.

**Found by** a model that listed the manual's limits.

**How it showed.** A rewind emptied the cache, and said so first. Its undo brought back the rows and files, but the acknowledged jobs were gone.

**Cause.** No point held the cache's volume.

**Fix.** From format level 6 on, the point before a rewind holds that volume if the cache is durable. A rewind to such a point, [with `--load-cache`](undo-takes-cache-back.md), takes the volume back and marks its file as current. The parts are frozen for that point, so the jobs match the rows.

**Not chosen.** Every point could hold the cache. But each rewrite would then stay on the disk, and a rewind would run jobs again that have sent their mail.

**Left.** Forks and the archive have no cache. A point that `62b2aab3` made has none either.

**Cost.** The file counts towards the ways back until its point goes.

**Test.** `TestHistory/rewind` in `test/e2e`, which used to expect the empty cache.
