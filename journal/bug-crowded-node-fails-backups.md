# Every backup on a node fails while its disk is within about 300 MiB of making some app's volume full.

Status: partly fixed. Rank C.

**Found by** a tester of the storage fixes, a model: `neighbour_fails_backups.py` in `test/known`. `5369cf9` did not try its backups out, and saved this one.

**Cause.** A backup is [tried out](bug-backup-does-not-restore.md) on the node's disk, and the trial [must not make another app's writes fail](bug-trial-crowds-volumes.md). Both cannot have that room.
The backup's files are kept, under a name that says that they are untried.

**Partly fixed.** A volume that is full already no longer counts.

**Not tried.** Volumes could leave a trial's bytes out of their share of the disk. The share is worked out from what each replica reports, so that needs a change to those reports.
