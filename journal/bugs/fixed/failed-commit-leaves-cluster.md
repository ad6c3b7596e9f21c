# A restore that failed at its commit left the database over its quota

Status: fixed. Rank C.

**Found by** the tester of the operator's tools, a model: `short_disk_leaves_cluster.py`.

**How it showed.** A follower's disk got short during the swap. The restore failed, and inserts failed from then on, also after a sleep.

**Cause.** After an error in the swap nothing was cleaned up, since the outcome was unknown. The new cluster stayed until a boot, and wakes do not boot.

**Fix.** The uncommitted cluster is always removed. That is safe whatever happened, because the commit renames it. It costs nothing.

**Test.** `TestAFailedCommitLeavesNoCluster` in `internal/host`.
