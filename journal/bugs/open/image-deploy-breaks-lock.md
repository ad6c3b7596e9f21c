# A command's lock in `/tmp` keeps no later command out once a new container image is deployed, if that image has a file in `/tmp`.

Status: open. Rank B.

**Found by** a tester, a model, in two runs of two. It is what [sharing `/tmp`](../fixed/commands-have-own-tmp.md) left. After the deploy, `flock -n /tmp/job.lock` succeeded while the first job still ran. An app from a folder keeps its locks, and so does an image whose `/tmp` is empty.

**Cause.** An image's `/tmp` is a part of its files, so its commands borrow none from another image (`lacksSeed` in `host/command_tmp.go`).

**Not attempted,** for lack of time. The new image's files could be copied into the borrowed folder, but would then replace those that the older command uses. A lock in the database holds in any case.

**Test.** `TestALockInTmpOutlastsTheDeployOfAnImageWithFilesThere`, expected to fail.
